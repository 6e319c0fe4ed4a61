package voting

import (
	"math"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"holdout/internal/logpos"
	"holdout/internal/voting/protocol"
	"holdout/internal/voting/quorum"
)

// FuzzReceive gives two messages to a leader, a follower and a witness that are at
// work, and then lets all go on. The protocol trusts its hosts, so a lie may break
// a promise; but no message may crash or hang the host that gets it. The one exception
// is a committed change of membership that does not follow from the one before: a site
// that meets it no longer knows who votes, and stops on purpose.
func FuzzReceive(f *testing.F) {
	const term, far = 2, math.MaxUint64
	entry := func(kind pb.EntryType, data string) []*pb.Entry {
		return []*pb.Entry{{Term: new(uint64(term)), Type: kind.Enum(), Data: []byte(data)}}
	}
	bodies := []protocol.Body{
		&protocol.Heartbeat{Term: term, Seat: protocol.FirstID(2), Held: logpos.Position{Term: term, Index: 2}, Commit: far, Released: far, Marker: logpos.Position{Term: term, Index: far}},
		&protocol.HeartbeatReply{Term: term, For: term, Sent: time.Second, Vouched: true, Marker: logpos.Position{Term: term, Index: far}, Copy: protocol.Copy{Whole: true, Cold: true, Applied: far}},
		&protocol.HeartbeatReply{Term: term, For: term, Sent: 2 * time.Second, Lost: true},
		&protocol.VoteRequest{Term: term + 1, Last: logpos.Position{Term: term, Index: far}, Resigned: term},
		&protocol.VoteReply{Term: term + 1}, &protocol.TakeOver{Term: term}, &protocol.ProbeReply{Sent: -1},
		&protocol.Probe{Resigned: term, Applied: logpos.Position{Term: term, Index: 3}, Released: logpos.Position{Term: term, Index: far}, Reach: protocol.Reach{Hears: far, Gateways: far, Links: []protocol.Link{{To: quorum.MaxHost, RoundTrip: -1, Loss: 255}}}},
		&protocol.Append{Term: term, Seat: protocol.FirstID(2), Prev: logpos.Position{Term: term, Index: 3}, Entries: entry(pb.EntryNormal, "x"), Commit: far},
		&protocol.AppendReply{Term: term, Index: 3, Reject: true, Hint: logpos.Position{Term: far, Index: far}},
		&protocol.Snapshot{Term: term, Seat: protocol.FirstID(2), At: logpos.Position{Term: term, Index: 9}, Members: founders(trioConfig(1))},
	}
	for n, body := range bodies {
		f.Add(protocol.Message{From: protocol.FirstID(3), Body: body}.Append(nil), protocol.Message{From: protocol.FirstID(1), Body: bodies[(n+1)%len(bodies)]}.Append(nil))
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		c := newTrio(t)
		for _, encoded := range [][]byte{first, second} {
			m, err := protocol.DecodeMessage(encoded)
			if err != nil {
				return
			}
			for _, m.To = range []quorum.Host{1, 2, trioWitness} {
				c.deliver(m)
			}
			c.run(100 * time.Millisecond)
		}
		c.run(2 * time.Second)
	})
}

// trio is three sites and a witness, with instant links and disks.
type trio struct {
	now     Time
	nodes   []*Node
	logs    []*memoryLog
	witness *Witness
}

const trioWitness quorum.Host = 4

func trioConfig(h quorum.Host) Config {
	return Config{Host: h, Sites: quorum.Hosts(1, 2, 3), Witnesses: quorum.Hosts(trioWitness), Timing: DefaultTiming(), Seed: uint64(h)}
}

func newTrio(t *testing.T) *trio {
	c := &trio{witness: NewWitness(trioConfig(trioWitness), WitnessGenesis(trioWitness), 0)}
	for h := quorum.Host(1); h <= 3; h++ {
		log := &memoryLog{base: genesis}
		c.logs, c.nodes = append(c.logs, log), append(c.nodes, NewNode(trioConfig(h), log, Genesis(trioConfig(h)).State, 0))
		c.nodes[h-1].SetCopy(protocol.Copy{Whole: true})
	}
	c.run(2 * time.Second)
	if _, err := c.nodes[0].Propose(c.now, 2, []byte("x")); err != nil {
		t.Fatal(err)
	}
	c.run(TickEvery)
	return c
}

func (c *trio) deliver(m protocol.Message) {
	if m.To == trioWitness {
		c.witness.Receive(c.now, m)
	} else if 1 <= m.To && m.To <= 3 {
		c.nodes[m.To-1].Receive(c.now, m)
	}
}

// run bounds the exchanges of one tick: hosts that were lied to may argue for ever.
func (c *trio) run(d time.Duration) {
	for end := c.now + d; c.now < end; {
		c.now += TickEvery
		for _, n := range c.nodes {
			n.Tick(c.now)
		}
		for rounds := 0; rounds < 20 && c.exchange(); rounds++ {
		}
	}
}

func (c *trio) exchange() (busy bool) {
	out := c.witness.Output()
	messages := out.Messages
	for _, w := range out.Writes {
		c.witness.Synced(c.now, w.Seq)
		busy = true
	}
	for i, n := range c.nodes {
		out := n.Output()
		messages = append(messages, out.Messages...)
		for _, w := range out.Writes {
			c.logs[i].write(w)
			n.Synced(c.now, w.Seq)
			busy = true
		}
		n.Status(c.now)
	}
	for _, m := range messages {
		c.deliver(m)
	}
	return busy || messages != nil
}

type memoryLog struct {
	base    logpos.Position
	entries []*pb.Entry
}

func (l *memoryLog) write(w protocol.Write) {
	if w.Reset != (logpos.Position{}) {
		l.base, l.entries = w.Reset, nil
	}
	if len(w.Entries) > 0 {
		l.entries = slices.Concat(l.entries[:logpos.Index(w.Entries[0].GetIndex())-l.base.Index-1], w.Entries)
	}
}

func (l *memoryLog) Base() logpos.Position { return l.base }

func (l *memoryLog) Last() logpos.Position {
	if len(l.entries) == 0 {
		return l.base
	}
	return protocol.PositionOf(l.entries[len(l.entries)-1])
}

func (l *memoryLog) Term(i logpos.Index) (logpos.Term, error) {
	if i == l.base.Index {
		return l.base.Term, nil
	}
	entries, err := l.Entries(i, i+1, 0)
	if err != nil {
		return 0, err
	}
	return protocol.PositionOf(entries[0]).Term, nil
}

func (l *memoryLog) Entries(lo, hi logpos.Index, _ uint64) ([]*pb.Entry, error) {
	switch {
	case lo <= l.base.Index:
		return nil, raft.ErrCompacted
	case lo > l.Last().Index || hi-1 > l.Last().Index:
		return nil, raft.ErrUnavailable
	}
	return slices.Clone(l.entries[lo-l.base.Index-1 : hi-l.base.Index-1]), nil
}
