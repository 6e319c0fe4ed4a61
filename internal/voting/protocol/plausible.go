package protocol

import (
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"holdout/internal/logpos"
	"holdout/internal/voting/quorum"
)

// Plausible reports whether a host that follows the rules could have sent m. The
// protocol trusts its hosts, so this is no defence against a clever lie. It keeps a
// garbled message out of Raft and off the disk, where it would stop this site at every start.
func (m Message) Plausible() bool {
	switch b := m.Body.(type) {
	case *Heartbeat:
		return b.Term < logpos.Limit && b.Marker.Within(b.Term) && b.Bulletin.Released.Within(b.Term) && b.Grant <= GrantLimit
	case *HeartbeatReply:
		return b.Term < logpos.Limit
	case *VoteRequest:
		return b.Term < logpos.Limit && b.Resigned < logpos.Limit && b.Grant <= GrantLimit
	case *VoteReply:
		return b.Term < logpos.Limit
	case *Probe:
		return b.Resigned < logpos.Limit
	case *Append:
		return b.Plausible()
	case *Snapshot:
		return b.Term < logpos.Limit && b.At.Term != 0 && b.At.Within(b.Term) && b.Members.Index < logpos.Limit && b.Members.wellFormed() && b.tellsItsLineage()
	}
	return true
}

func (m *Snapshot) tellsItsLineage() bool {
	l := m.KnownLineage()
	last := l[len(l)-1]
	return l.WellFormed() && m.At == logpos.Position{Term: last.Term, Index: last.Last, Mark: last.Mark}
}

func (m *Append) Plausible() bool {
	last := m.Prev
	for _, e := range m.Entries {
		if at := PositionOf(e); at.Term < max(last.Term, 1) || e.GetType() == pb.EntryConfChangeV2 && !wellFormedChange(e.GetData()) {
			return false
		}
		last = PositionOf(e)
	}
	return m.Term < logpos.Limit && m.Prev.Within(m.Term) && last.Within(m.Term) && (m.Prev.Term != 0 || m.Prev.Index == 0)
}

func wellFormedChange(data []byte) bool {
	change := &pb.ConfChangeV2{}
	if proto.Unmarshal(data, change) != nil {
		return false
	}
	members, err := DecodeMembership(change.GetContext())
	return err == nil && members.wellFormed()
}

// wellFormed reports whether every voter of m is a site with a disk, or a panel.
func (m *Membership) wellFormed() bool {
	for half := range m.Halves {
		if half.Sites == 0 || half.Sites&^m.Sites != 0 || half.Panel == 0 || half.PanelID != 0 && half.PanelID&quorum.PanelBit == 0 {
			return false
		}
		if half.Twins && (half.Sites.Len() != 2 || half.PanelID == 0) || half.FencedByPanel && half.Sites.Len() != 1 {
			return false
		}
	}
	return (m.Joint() || m.Outgoing == quorum.Half{}) && m.Sites.Where(func(h quorum.Host) bool { return m.ID(h) == 0 }) == 0
}

// GrantLimit is the most that a heartbeat may ask for. Writes must resume within twice that.
const GrantLimit = 5 * time.Second
