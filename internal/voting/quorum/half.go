// Package quorum decides which hosts are enough to elect a leader, to commit an entry or to confirm a read.
//
// Invariant: any two quorums of one voting set share a host. If Elects accepts a quorum, then it shares a host with
// every other quorum even without any one of its suspects, which have restarted and may be on an old disk.
//
// The tests compare each rule with a naive twin that tries every set of hosts. internal/voting/ARGUMENT.md gives the argument.
package quorum

import "holdout/internal/logpos"

// Half is one voting set: the whole of a settled membership, or one side of a
// change. The panel counts as a single voter, which says yes when most of its
// members do. Any two majorities of a panel share a member, so Raft's argument
// carries over.
type Half struct {
	Sites HostSet
	// Panel holds outside witnesses, and the top-ranked site if that makes it
	// odd. That site sits with its own vote and log: its built-in witness.
	Panel HostSet
	// PanelID is the panel's id in Raft, or zero if the panel does not vote.
	// A new panel gets a new id, so that it inherits no acknowledgement.
	PanelID uint64
	// Twins means that the only two sites share a region, and that the panel has two votes of four.
	// A quorum is then either site with most of the panel, and never the two sites alone: they may lose
	// power together, or go back to old disks together. It is part of the membership, because hosts
	// may hold different layouts. Since format.Third.
	Twins bool `json:",omitempty"`
	// FencedByPanel means that this is the last site, and that only most of its panel counts as a fence, as with Twins.
	// It can then restart while a witness is away. See mayBeFenced. Since format.Third.
	FencedByPanel bool `json:",omitempty"`
}

// PanelVotes reports whether a set of so many sites needs the panel: to break a
// tie, or to remember for the last site.
func PanelVotes(sites int) bool { return sites%2 == 0 || sites == 1 }

// PanelBit marks the Raft voter ids that stand for a panel.
const PanelBit = 1 << 62

// Seat is the voting set that these sites and outside witnesses make.
func Seat(sites, witnesses HostSet) Half {
	if sites == 0 {
		return Half{}
	}
	half := Half{Sites: sites, Panel: PanelFor(sites, witnesses)}
	if PanelVotes(sites.Len()) {
		half.PanelID = PanelBit
	}
	return half
}

// PanelFor makes an odd panel from the outside witnesses that are available.
func PanelFor(sites, outside HostSet) HostSet {
	if outside.Len()%2 == 0 {
		return outside.With(sites.First())
	}
	return outside
}

// Electors are all the hosts whose answer counts.
func (h Half) Electors() HostSet {
	if h.PanelID == 0 {
		return h.Sites
	}
	return h.Sites | h.Panel
}

// PanelWeight is the number of votes that the panel has.
func (h Half) PanelWeight() int {
	switch {
	case h.PanelID == 0:
		return 0
	case h.Twins:
		return 2
	}
	return 1
}

// IsQuorum reports whether the hosts in yes are enough, if each of their disks can be believed.
func (h Half) IsQuorum(yes HostSet) bool {
	votes, weight := (h.Sites & yes).Len(), h.PanelWeight()
	if MostOf(h.Panel, yes) {
		votes += weight
	}
	return 2*votes > h.Sites.Len()+weight
}

// Elects reports whether yes is a quorum even if any one suspect among them is
// on an old disk. Such a host has forgotten what it told an earlier quorum, so
// it must not be the only link: it and the silent must not be a quorum. That
// holds even if nobody is silent: no host's own disk shows that it is current.
func (h Half) Elects(yes, suspects HostSet) bool { return h.ElectsAmong(yes, yes, suspects) }

// ElectsAmong is Elects, given all who answer: from any disk, and whatever they say.
func (h Half) ElectsAmong(answered, yes, suspects HostSet) bool {
	if !h.IsQuorum(yes) {
		return false
	}
	silent := h.Electors() &^ yes
	for suspect := range (suspects & yes).All() {
		if h.IsQuorum(silent.With(suspect)) {
			return false
		}
		if h.mayBeFenced(answered|yes, yes.Without(suspect)) {
			return false
		}
	}
	return true
}

// mayBeFenced reports whether a forced recovery may have shut this half out, through a suspect that has
// forgotten it and some host that has not answered. Those who remember one answer nothing. A fence need be
// no quorum, only enough to deny one. That is the same in every half but those of the last site and of twins.
//
// A twin must be able to restart while the other stays down, and the last site while a witness is away. So for them only
// most of the panel counts as a fence. `holdout recover` asks this very function, and so calls nothing else one.
func (h Half) mayBeFenced(answered, others HostSet) bool {
	if h.Twins || h.FencedByPanel {
		return h.Panel&^answered != 0 && !MostOf(h.Panel, others)
	}
	return h.Electors()&^answered != 0 && !h.IsQuorum(others)
}

// Loner is the site that is a quorum by itself, if there is one: the top-ranked of one or two, with no outside witness.
// Nobody else need have seen what it did, so after a restart it waits for an operator's word.
func (h Half) Loner() HostSet {
	return h.Sites.Where(func(site Host) bool { return h.IsQuorum(Hosts(site)) })
}

// LeansOn reports whether a site should be voted out before even a short stop.
// That is so if the rest are no quorum; and at three sites, where one failure
// meanwhile would leave a suspect as the only link, which the panel of two
// prevents. One of two otherwise stays: writes pause for it, but keep two copies.
func (h Half) LeansOn(site Host) bool {
	return h.Sites.Has(site) && h.Sites.Len() > 1 && (h.Sites.Len() == 3 || !h.IsQuorum(^Hosts(site)))
}

// MostOf reports whether yes has more than half of all.
func MostOf(all, yes HostSet) bool { return 2*(all&yes).Len() > all.Len() }

// ReachedByMost is the highest index that most of the hosts have reached.
func ReachedByMost(hosts HostSet, reached func(Host) logpos.Index) logpos.Index {
	var best logpos.Index
	for h := range hosts.All() {
		if at := reached(h); at > best && MostOf(hosts, hosts.Where(func(o Host) bool { return reached(o) >= at })) {
			best = at
		}
	}
	return best
}
