package wire

import (
	"time"

	"holdout/internal/codec"
	"holdout/internal/logpos"
)

// This file has the messages of local reads, which exist since format.Third.

// MaxStaleness is how old the position of a local read may be: the read sees every write that was acknowledged that long before.
const MaxStaleness = time.Second

// MaxMeasuredAge is what a clock that runs a tenth slow shows of MaxStaleness.
const MaxMeasuredAge = MaxStaleness * 9 / 10

// AskOffer asks a log what it can offer to local reads. A gateway sends it to every log while it has clients that want such reads.
type AskOffer struct {
	Sent time.Duration // by the gateway's clock
}

// Offer answers AskOffer.
type Offer struct {
	Sent     time.Duration // as in the question
	Clock    time.Duration // the log's monotonic clock, from an origin that differs with each start
	Released logpos.Index  // zero if the site cannot answer reads
}

// LocalRead asks any log, whether or not it leads, to name the position of a Read.
type LocalRead struct {
	// Recent is the position of a confirmed read. The log refuses unless it has that very entry.
	Recent logpos.Position
	// Since is the Clock of an Offer that came before the confirmed read began. The log refuses if that is over MaxMeasuredAge ago.
	Since time.Duration
	// Least is the lowest index that may be read. It is at least Recent's.
	Least logpos.Index
}

func (*AskOffer) tag() tag { return tagAskOffer }

func (m *AskOffer) append(b []byte) []byte { return codec.AppendInt(b, m.Sent) }

func (m *AskOffer) read(r *codec.Reader) { m.Sent = time.Duration(r.Int()) }

func (*Offer) tag() tag { return tagOffer }

func (m *Offer) append(b []byte) []byte {
	return codec.AppendUint(codec.AppendInt(codec.AppendInt(b, m.Sent), m.Clock), m.Released)
}

func (m *Offer) read(r *codec.Reader) {
	m.Sent, m.Clock, m.Released = time.Duration(r.Int()), time.Duration(r.Int()), logpos.Index(r.Uint())
}

func (m *LocalRead) append(b []byte) []byte {
	return codec.AppendUint(codec.AppendInt(logpos.AppendPosition(b, m.Recent), m.Since), m.Least)
}

func (m *LocalRead) read(r *codec.Reader) {
	m.Recent, m.Since, m.Least = logpos.ReadPosition(r), time.Duration(r.Int()), logpos.Index(r.Uint())
}
