package voting

import (
	"slices"
	"strings"

	"holdout/internal/logpos"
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
		if n.holds(w) && (seconded || w.host != 0 && !n.members.quorum(^quorum.Hosts(w.host))) {
			all = append(all, w)
		}
	}
	return all
}

func (w commitReport) place() string {
	place, _, _ := strings.Cut(w.who, "/")
	return place
}
