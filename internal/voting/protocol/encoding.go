package protocol

import (
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"holdout/internal/codec"
	"holdout/internal/logpos"
	"holdout/internal/voting/quorum"
)

// The first byte of an encoded Body.
const (
	tagHeartbeat byte = iota + 1
	tagHeartbeatReply
	tagVoteRequest
	tagVoteReply
	tagTakeOver
	tagProbe
	tagProbeReply
	tagAppend
	tagAppendReply
	tagSnapshot
)

// Append appends m's encoding to b.
func (m Message) Append(b []byte) []byte {
	return m.Body.append(appendUints(b, uint64(m.From), uint64(m.To)))
}

// DecodeMessage reads what Message.Append wrote. Entries alias b.
func DecodeMessage(b []byte) (Message, error) {
	r := reader{codec.NewReader(b)}
	m := Message{From: r.id(), To: r.id().Host(), Body: r.body()}
	return m, r.Finish()
}

// Append appends s's encoding to b.
func (s State) Append(b []byte) []byte {
	b = appendUints(codec.AppendFields(b, s.fields), uint64(s.Self), uint64(s.Term), uint64(s.Vote), uint64(s.Commit), uint64(s.Applied))
	return appendLineage(s.Members.Append(b), s.Lineage)
}

func (s *State) fields(f *codec.Fields) {
	codec.ValueField(f, 1, &s.Skipped,
		func(b []byte, k Skipped) []byte { return k.Bulletin.append(appendPositions(b, k.Marker)) },
		func(r *codec.Reader) Skipped {
			return Skipped{Marker: reader{r}.position(), Bulletin: reader{r}.bulletin()}
		})
}

// DecodeState reads what State.Append wrote.
func DecodeState(b []byte) (State, error) {
	r := reader{codec.NewReader(b)}
	var added State
	r.Fields(added.fields)
	s := State{Skipped: added.Skipped, Self: r.id(), Term: r.term(), Vote: r.id(), Commit: r.index(), Applied: r.index(), Members: r.membership(), Lineage: r.lineage()}
	return s, r.Finish()
}

// Append appends s's encoding to b.
func (s WitnessState) Append(b []byte) []byte {
	return s.Bulletin.append(appendPositions(appendUints(b, uint64(s.Self), uint64(s.Term), uint64(s.Vote)), s.Marker))
}

// DecodeWitnessState reads what WitnessState.Append wrote.
func DecodeWitnessState(b []byte) (WitnessState, error) {
	r := reader{codec.NewReader(b)}
	s := WitnessState{Self: r.id(), Term: r.term(), Vote: r.id(), Marker: r.position(), Bulletin: r.bulletin()}
	return s, r.Finish()
}

// DecodeMembership reads what Membership.Append wrote.
func DecodeMembership(b []byte) (Membership, error) {
	r := reader{codec.NewReader(b)}
	m := r.membership()
	return m, r.Finish()
}

func appendUints(b []byte, values ...uint64) []byte {
	for _, v := range values {
		b = codec.AppendUint(b, v)
	}
	return b
}

func appendBools(b []byte, values ...bool) []byte {
	for _, v := range values {
		b = codec.AppendBool(b, v)
	}
	return b
}

// appendLineage ends an encoding with a list that format.First lacks.
func appendLineage(b []byte, l logpos.Lineage) []byte {
	if len(l) > 0 {
		b = codec.AppendUint(b, len(l))
	}
	for _, s := range l {
		b = codec.AppendUint(logpos.AppendPosition(b, logpos.Position{Term: s.Term, Index: s.First, Mark: s.Mark}), s.Last-s.First)
	}
	return b
}

// appendPositions leaves out a mark that the first has told, since a host has only one for a term. That spares thin links.
func appendPositions(b []byte, positions ...logpos.Position) []byte {
	for k, p := range positions {
		if k > 0 && p.Term == positions[0].Term {
			p.Mark = 0
		}
		b = logpos.AppendPosition(b, p)
	}
	return b
}

// lendMark undoes that.
func lendMark(p logpos.Position, later ...*logpos.Position) {
	for _, q := range later {
		if q.Term == p.Term {
			q.Mark = p.Mark
		}
	}
}

// A Half has one tagged field, with its flags. That takes no allocation, and every heartbeat to a witness carries two halves.
const (
	flagsField = 1

	twinsFlag, fencedByPanelFlag = 1, 2
)

func appendHalves(b []byte, halves ...quorum.Half) []byte {
	for _, h := range halves {
		b = appendUints(b, uint64(h.Sites), uint64(h.Panel))
		var flags uint64
		if h.Twins {
			flags |= twinsFlag
		}
		if h.FencedByPanel {
			flags |= fencedByPanelFlag
		}
		b = codec.AppendUint(codec.AppendSoleUintField(b, flagsField, flags), h.PanelID)
	}
	return b
}

func (n Bulletin) append(b []byte) []byte {
	b = codec.AppendFields(appendHalves(b, n.Voters, n.Outgoing), n.Tally.fields)
	return logpos.AppendLastPosition(appendUints(b, n.Writes, n.Time), n.Released)
}

func (t *Tally) fields(f *codec.Fields) { codec.IntField(f, 1, &t.Skew) }

// Append appends m's encoding to b.
func (m *Membership) Append(b []byte) []byte {
	b = appendUints(b, uint64(m.Index), uint64(m.Sites), uint64(m.Drained), uint64(m.Retired), uint64(m.Excused), m.Changes)
	b = appendHalves(b, m.Voters, m.Outgoing)
	b = codec.AppendUint(codec.AppendBytes(b, m.Reason), len(m.IDs))
	for _, id := range m.IDs {
		b = codec.AppendUint(b, id)
	}
	return b
}

func (m *Heartbeat) append(b []byte) []byte {
	b = appendUints(append(b, tagHeartbeat), uint64(m.Term), uint64(m.Sent), uint64(m.Grant), m.Echo, uint64(m.Seat), uint64(m.Commit), uint64(m.Released))
	return m.Bulletin.append(appendPositions(appendBools(b, m.Unseated, m.Successor), m.Last, m.Marker, m.Held))
}

func (m *HeartbeatReply) append(b []byte) []byte {
	b = appendUints(append(b, tagHeartbeatReply), uint64(m.Term), uint64(m.For), uint64(m.Sent), uint64(m.Grant), m.Nonce, uint64(m.Knows), uint64(m.DiskWait), uint64(m.Copy.Applied))
	return appendPositions(appendBools(b, m.Copy.Whole, m.Copy.Cold, m.Copy.Dependent, m.Copy.LogFull, m.Suspect, m.Vouched, m.Lost, m.Stopping), m.Marker)
}

func (m *VoteRequest) append(b []byte) []byte {
	b = appendUints(append(b, tagVoteRequest), uint64(m.Term), m.Round, uint64(m.Resigned), uint64(m.Ticket), uint64(m.Grant))
	return appendPositions(appendBools(b, m.Pre), m.Last)
}

func (m *VoteReply) append(b []byte) []byte {
	b = appendUints(append(b, tagVoteReply, byte(m.Objection)), uint64(m.Term), m.Round, uint64(m.Ticket))
	return appendPositions(appendBools(b, m.Suspect), m.Last)
}

func (m *TakeOver) append(b []byte) []byte {
	return appendPositions(appendUints(append(b, tagTakeOver), uint64(m.Term)), m.Last)
}

func (m *Probe) append(b []byte) []byte {
	b = codec.AppendFields(append(b, tagProbe), m.fields)
	b = appendPositions(appendUints(b, uint64(m.Sent), uint64(m.Resigned)), m.Last, m.Applied, m.Released)
	b = appendUints(appendBools(b, m.Retiring), m.Demand.Log, m.Demand.Requests, m.Demand.Replies, uint64(m.Reach.Hears), uint64(m.Reach.Gateways))
	b = codec.AppendUint(appendBools(b, m.Reach.Whole), len(m.Reach.Links))
	for _, l := range m.Reach.Links {
		b = appendUints(append(b, byte(l.To), l.Loss), uint64(l.RoundTrip), l.Capacity.Out, l.Capacity.In)
	}
	return b
}

func (m *Probe) fields(f *codec.Fields) {
	codec.UintField(f, 1, &m.Reach.Starvation)
	codec.BoolField(f, 2, &m.Settled)
}

func (m *ProbeReply) append(b []byte) []byte {
	b = codec.AppendFields(append(b, tagProbeReply), m.fields)
	return logpos.AppendLastPosition(appendUints(b, uint64(m.Sent), uint64(m.Disk)), m.Released)
}

func (m *ProbeReply) fields(f *codec.Fields) {
	codec.IntField(f, 1, &m.Clock)
	codec.BoolField(f, 2, &m.Stopping)
	codec.UintField(f, 3, &m.Starvation)
}

func (m *Append) append(b []byte) []byte {
	b = appendUints(append(b, tagAppend), uint64(m.Term), uint64(m.Seat), uint64(m.Commit), uint64(m.Released))
	b = codec.AppendUint(appendPositions(b, m.Prev), len(m.Entries))
	for _, e := range m.Entries {
		b = codec.AppendBytes(appendBools(appendUints(b, e.GetTerm()), e.GetType() == pb.EntryConfChangeV2), e.GetData())
	}
	if len(m.Openings) == 0 {
		return b
	}
	b = codec.AppendUint(b, len(m.Openings))
	for _, p := range m.Openings {
		b = logpos.AppendPosition(b, p)
	}
	return b
}

func (m *AppendReply) append(b []byte) []byte {
	b = appendUints(append(b, tagAppendReply), uint64(m.Term), uint64(m.Index))
	return appendPositions(appendBools(b, m.Reject), m.Hint)
}

func (m *Snapshot) append(b []byte) []byte {
	b = m.Members.Append(appendPositions(appendUints(append(b, tagSnapshot), uint64(m.Term), uint64(m.Seat)), m.At))
	return appendLineage(b, m.Lineage)
}

// reader decodes this package's types. Go evaluates the calls in a composite
// literal from left to right, so each literal lists its fields in wire order.
type reader struct{ *codec.Reader }

func (r reader) term() logpos.Term         { return logpos.Term(r.Uint()) }
func (r reader) index() logpos.Index       { return logpos.Index(r.Uint()) }
func (r reader) hosts() quorum.HostSet     { return quorum.HostSet(r.Uint()) }
func (r reader) duration() time.Duration   { return time.Duration(r.Uint()) }
func (r reader) position() logpos.Position { return logpos.ReadPosition(r.Reader) }

func (r reader) half() quorum.Half {
	h := quorum.Half{Sites: r.hosts(), Panel: r.hosts()}
	flags := r.SoleUintField(flagsField)
	if flags&^(twinsFlag|fencedByPanelFlag) != 0 {
		r.Fail()
	}
	h.Twins, h.FencedByPanel, h.PanelID = flags&twinsFlag != 0, flags&fencedByPanelFlag != 0, r.Uint()
	return h
}

func (r reader) id() ID {
	id := ID(r.Uint())
	if id.Host() > quorum.MaxHost || id >= quorum.PanelBit {
		r.Fail()
	}
	return id
}

func (r reader) bulletin() Bulletin {
	b := Bulletin{Voters: r.half(), Outgoing: r.half()}
	r.Fields(b.Tally.fields)
	b.Writes, b.Time, b.Released = r.Uint(), r.Uint(), logpos.ReadLastPosition(r.Reader)
	return b
}

func (r reader) membership() Membership {
	m := Membership{Index: r.index(), Sites: r.hosts(), Drained: r.hosts(), Retired: r.hosts(), Excused: r.hosts(),
		Changes: r.Uint(), Voters: r.half(), Outgoing: r.half(), Reason: r.Text()}
	for range r.Count() {
		m.IDs = append(m.IDs, r.id())
	}
	return m
}

func (r reader) reach() Reach {
	reach := Reach{Hears: r.hosts(), Gateways: r.hosts(), Whole: r.Bool()}
	for left := r.Count(); left > 0 && r.Err() == nil; left-- {
		reach.Links = append(reach.Links, Link{To: quorum.Host(r.Byte()), Loss: r.Byte(), RoundTrip: r.duration(), Capacity: Capacity{Out: r.Uint(), In: r.Uint()}})
	}
	return reach
}

func (r reader) body() Body {
	switch r.Byte() {
	case tagHeartbeat:
		m := &Heartbeat{Term: r.term(), Sent: r.duration(), Grant: r.duration(), Echo: r.Uint(), Seat: r.id(), Commit: r.index(), Released: r.index(),
			Unseated: r.Bool(), Successor: r.Bool(), Last: r.position(), Marker: r.position(), Held: r.position(), Bulletin: r.bulletin()}
		lendMark(m.Last, &m.Marker, &m.Held)
		return m
	case tagHeartbeatReply:
		return &HeartbeatReply{Term: r.term(), For: r.term(), Sent: r.duration(), Grant: r.duration(), Nonce: r.Uint(), Knows: r.index(), DiskWait: r.duration(),
			Copy:    Copy{Applied: r.index(), Whole: r.Bool(), Cold: r.Bool(), Dependent: r.Bool(), LogFull: r.Bool()},
			Suspect: r.Bool(), Vouched: r.Bool(), Lost: r.Bool(), Stopping: r.Bool(), Marker: r.position()}
	case tagVoteRequest:
		return &VoteRequest{Term: r.term(), Round: r.Uint(), Resigned: r.term(), Ticket: Ticket(r.Uint()), Grant: r.duration(), Pre: r.Bool(), Last: r.position()}
	case tagVoteReply:
		return &VoteReply{Objection: Objection(r.Byte()), Term: r.term(), Round: r.Uint(), Ticket: Ticket(r.Uint()), Suspect: r.Bool(), Last: r.position()}
	case tagTakeOver:
		return &TakeOver{Term: r.term(), Last: r.position()}
	case tagProbe:
		var added Probe
		r.Fields(added.fields)
		m := &Probe{Sent: r.duration(), Resigned: r.term(), Last: r.position(), Applied: r.position(), Released: r.position(),
			Retiring: r.Bool(), Demand: Demand{Log: r.Uint(), Requests: r.Uint(), Replies: r.Uint()}, Reach: r.reach()}
		lendMark(m.Last, &m.Applied, &m.Released)
		m.Reach.Starvation, m.Settled = added.Reach.Starvation, added.Settled
		return m
	case tagProbeReply:
		m := &ProbeReply{}
		r.Fields(m.fields)
		m.Sent, m.Disk, m.Released = r.duration(), r.duration(), logpos.ReadLastPosition(r.Reader)
		return m
	case tagAppend:
		m := &Append{Term: r.term(), Seat: r.id(), Commit: r.index(), Released: r.index(), Prev: r.position()}
		m.Entries, m.Openings = r.entries(m.Prev.Index), r.lastPositions()
		return m
	case tagAppendReply:
		return &AppendReply{Term: r.term(), Index: r.index(), Reject: r.Bool(), Hint: r.position()}
	case tagSnapshot:
		return &Snapshot{Term: r.term(), Seat: r.id(), At: r.position(), Members: r.membership(), Lineage: r.lineage()}
	}
	r.Fail()
	return nil
}

// lastPositions reads a list that format.First lacks.
func (r reader) lastPositions() (all []logpos.Position) {
	if r.Len() == 0 {
		return nil
	}
	for left := r.Count(); left > 0 && r.Err() == nil; left-- {
		all = append(all, r.position())
	}
	return all
}

func (r reader) lineage() (l logpos.Lineage) {
	if r.Len() == 0 {
		return nil
	}
	for left := r.Count(); left > 0 && r.Err() == nil; left-- {
		first := r.position()
		l = append(l, logpos.Span{Term: first.Term, Mark: first.Mark, First: first.Index, Last: first.Index + r.index()})
	}
	return l
}

func (r reader) entries(prev logpos.Index) []*pb.Entry {
	var entries []*pb.Entry
	for left := r.Count(); left > 0 && r.Err() == nil; left-- {
		prev++
		e := &pb.Entry{Index: new(uint64(prev)), Term: new(r.Uint()), Type: pb.EntryNormal.Enum()}
		if r.Bool() {
			e.Type = pb.EntryConfChangeV2.Enum()
		}
		e.Data = r.Bytes()
		entries = append(entries, e)
	}
	return entries
}
