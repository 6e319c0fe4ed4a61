package voting

import (
	"slices"
	"strings"
)

// Two kinds of word are weaker than those of evidence.go, since each may name an entry that was never committed.
// So they are not kept until that entry comes, and do not judge other logs. They only keep this site from leading, while they hold.
//
// Invariant: while one holds, either this log lacks a committed entry, or two keys are stolen, or this site could not lead without a witness that lies.

// A Trace is what a witness has from a leader that told it no released position, as release 1.0.0 does not.
// The marker may be ahead of what was committed. The tally is of a released entry, but does not name it.
type Trace struct {
	Marker Position
	Tally
}

// trace is zero if the witness has better evidence, or knows of no write.
func (s *WitnessState) trace() Trace {
	if s.Bulletin.Released.Term >= s.Marker.Term || s.Bulletin.Writes == 0 {
		return Trace{}
	}
	return Trace{s.Marker, s.Bulletin.Tally}
}

// Heeds reports that a witness has yet to agree with this log: see hear.
func (n *Node) Heeds(witness Host) bool { return !n.agreed[n.cfg.name(witness)] }

// SetOutcounted says that this log lacks the writes which a witness's Trace counts, and gives its marker. Zero takes that back.
// Only the owner can count writes, and it must do so before it passes on the message.
func (n *Node) SetOutcounted(now Time, witness Host, marker Position) {
	n.advance(now)
	if l := n.links[witness]; l != nil {
		l.outcounts = marker
	}
	n.settle()
}

// noteDissent keeps the latest word of a witness, a store or a gateway if this log lacks it, even though that one has agreed before.
// A site that is brought back with its memory has forgotten what was committed after it started.
func (n *Node) noteDissent(w word) {
	n.dissent = slices.DeleteFunc(n.dissent, func(old word) bool { return old.who == w.who || !n.holds(old) })
	if n.holds(w) {
		n.dissent = append(n.dissent, w)
	}
}

// holds lets a dissent lapse once it is seen to be of a rival history, whose processes may have been stopped by then.
func (n *Node) holds(dissent word) bool { return n.misses(dissent.at) && !n.rivals(dissent.at) }

func (n *Node) misses(at Position) bool { return n.bearsOn(at) && n.lacks(word{at: at}) }

// predates reports a position from before all that this log has on record, so that it cannot show whether it had that entry.
func (n *Node) predates(at Position) bool {
	return n.bearsOn(at) && len(n.lineage) > 0 && at.Index < n.lineage[0].First
}

// hearsay is the weaker words that hold. A thief with one place's keys gains nothing: its witness counts alone only where its silence would stop this site too.
func (n *Node) hearsay() (all []word) {
	for h := range n.cfg.Witnesses.All() {
		if l := n.links[h]; l != nil && (n.misses(l.outcounts) || n.predates(l.outcounts)) {
			all = append(all, word{who: n.cfg.name(h), at: l.outcounts})
		}
	}
	for _, w := range n.dissent {
		seconded := slices.ContainsFunc(n.dissent, func(other word) bool {
			return (other.host == 0) == (w.host == 0) && other.place() != w.place() && n.holds(other)
		})
		if n.holds(w) && (seconded || w.host != 0 && !n.members.quorum(^Hosts(w.host))) {
			all = append(all, w)
		}
	}
	return all
}

func (w word) place() string {
	place, _, _ := strings.Cut(w.who, "/")
	return place
}
