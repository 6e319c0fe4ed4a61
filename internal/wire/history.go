package wire

import (
	"holdout/internal/codec"
	"holdout/internal/engine"
	"holdout/internal/logpos"
	"holdout/internal/voting"
)

// Recall asks a log for the milestones that the sender lacks.
type Recall struct{ Known []logpos.Position }

// Milestones answers Recall. A log also sends it unasked, with one that it has just seen.
type Milestones struct{ List []Milestone }

// Milestone is an election, a resignation or a change of membership. It is for
// operators, and decides nothing.
type Milestone struct {
	At   logpos.Position // names it: see voting.Event
	Wall engine.Time     // by the clock of the site that saw it
	Kind voting.EventKind
	Text string
}

func (m *Recall) append(b []byte) []byte { return appendList(b, m.Known, logpos.AppendPosition) }

func (m *Recall) read(r *codec.Reader) { m.Known = readList(r, logpos.ReadPosition) }

func (m *Milestones) append(b []byte) []byte { return AppendMilestones(b, m.List) }

func (m *Milestones) read(r *codec.Reader) { m.List = ReadMilestones(r) }

// AppendMilestones leaves out the message's type, for a file that must not depend on its number.
func AppendMilestones(b []byte, list []Milestone) []byte {
	return appendList(b, list, func(b []byte, m Milestone) []byte {
		b = codec.AppendInt(logpos.AppendPosition(b, m.At), m.Wall)
		return codec.AppendBytes(codec.AppendBytes(b, m.Kind), m.Text)
	})
}

// ReadMilestones undoes AppendMilestones.
func ReadMilestones(r *codec.Reader) []Milestone {
	return readList(r, func(r *codec.Reader) Milestone {
		return Milestone{At: logpos.ReadPosition(r), Wall: engine.Time(r.Int()), Kind: voting.EventKind(r.Text()), Text: r.Text()}
	})
}
