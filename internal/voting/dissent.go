package voting

import (
	"slices"
	"strings"

	pb "go.etcd.io/raft/v3/raftpb"

	"holdout/internal/logpos"
	"holdout/internal/voting/protocol"
	"holdout/internal/voting/quorum"
)

// A site that is restored with its memory, from a snapshot of a running machine, has forgotten entries that were committed
// after it started. evidence.go does not catch that, since it stops listening to a process that has once agreed with the log.
// A dissent is a later report of such a process, which names an entry that this log lacks. It judges no other log,
// and only keeps this site from leading.
//
// Invariant: while dissent keeps a site from leading, either its log lacks a committed entry, or the keys of two places
// are stolen, or it could not lead without the witness that dissents.

// noteDissent keeps the latest report of a witness, a store or a gateway if this log lacks it, even though that one has agreed before.
func (n *Node) noteDissent(w commitReport) {
	n.dissent = slices.DeleteFunc(n.dissent, func(old commitReport) bool { return old.who == w.who || !n.holds(old) })
	if n.holds(w) {
		n.dissent = append(n.dissent, w)
	}
}

// holds lets a dissent lapse once it is seen to be of a rival history, whose processes may have been stopped by then.
func (n *Node) holds(dissent commitReport) bool { return n.misses(dissent.at) && !n.rivals(dissent.at) }

func (n *Node) misses(at logpos.Position) bool { return n.bearsOn(at) && n.lacks(commitReport{at: at}) }

// upheldDissent is the dissent that a second place confirms, or that comes from a witness whose silence would stop this site too.
func (n *Node) upheldDissent() (all []commitReport) {
	for _, w := range n.dissent {
		seconded := slices.ContainsFunc(n.dissent, func(other commitReport) bool {
			return (other.host == 0) == (w.host == 0) && other.place() != w.place() && n.holds(other)
		})
		if n.holds(w) && (seconded || w.host != 0 && !n.members.Quorum(^quorum.Hosts(w.host))) {
			all = append(all, w)
		}
	}
	return all
}

func (w commitReport) place() string {
	place, _, _ := strings.Cut(w.who, "/")
	return place
}

// A leader that is put back with its memory adds entries in what is left of its lease, at positions that it had filled
// before. Raft would take them for those, and go on from them. So it disowns all that it has not committed, once a later
// leader or a candidate shows it more of its own term than it has written. Raft sees the log end before them, and has them sent again.
//
// Invariant: a site that has forgotten nothing never disowns an entry, since nobody has more of a term than its leader wrote.
// One that does is a suspect until it has caught up, as on an old disk: the first entry that it takes again cuts off
// all later ones, and some of those may have been committed on its word.

// disowns reports that the entry at i, if there is one, may not be the one that others have at that position.
func (n *Node) disowns(i logpos.Index) bool { return n.disowned != 0 && i >= n.disowned }

// outwritten reports that another site's entry is of the term that this log ends in, beyond all that this site wrote as its leader.
func (n *Node) outwritten(at logpos.Position) bool {
	return n.wrote.Term != 0 && n.last == n.wrote && at.Term == n.wrote.Term && at.Mark == n.wrote.Mark && at.Index > n.wrote.Index
}

// disown is for a site that does not lead. It happens once, though the log passes the same position again.
func (n *Node) disown() {
	n.disowned, n.wrote, n.election.round = n.commit+1, logpos.Position{}, nil
	n.suspect, n.vouched, n.nonce = true, false, n.rand.Uint64()|1 // an echo or an operator's word from before is void
	n.note(Rebuilding, "has forgotten entries that it wrote, as if put back with its memory: taking all after %d again", n.commit)
}

// outwrittenBy reports that a later leader's Append shows such an entry.
func (n *Node) outwrittenBy(m *protocol.Append) bool {
	beyond := func(e *pb.Entry) bool { return n.outwritten(m.Named(protocol.PositionOf(e))) }
	return n.last == n.wrote && m.Term >= n.term && m.Term > n.wrote.Term && (n.outwritten(m.Prev) || slices.ContainsFunc(m.Entries, beyond))
}

// disowning reports that Raft may still know of disowned entries, as it does of a pending write's without asking the log.
func (n *Node) disowning() bool { return n.disowned != 0 && len(n.pending) > 0 }
