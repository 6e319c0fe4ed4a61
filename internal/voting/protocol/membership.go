package protocol

import (
	"cmp"
	"slices"

	"holdout/internal/logpos"
	"holdout/internal/voting/quorum"
)

// Membership says who takes part. It travels in the log, and takes effect on a
// site when that site applies it. Every change passes through a joint
// membership, in which each decision needs a quorum of both halves.
// A Membership is never modified once made.
type Membership struct {
	Index    logpos.Index // of the entry that brought it
	Voters   quorum.Half
	Outgoing quorum.Half    // zero unless joint
	Sites    quorum.HostSet // all that are sent the log: voters and learners
	IDs      []ID           // the disk that counts for each site and seated witness, by host
	Drained  quorum.HostSet // sites that an operator keeps from voting
	Retired  quorum.HostSet // hosts that may never be enrolled or seated again; it only grows
	Excused  quorum.HostSet // sites that the latest change voted out through no fault of theirs
	Changes  uint64         // completed shrinks and growths
	Reason   string         // for the latest change
}

// Joint reports whether a change is under way.
func (m *Membership) Joint() bool { return m.Outgoing.Sites != 0 }

// ID is the disk that counts for h, or zero.
func (m *Membership) ID(h quorum.Host) ID {
	for _, id := range m.IDs {
		if id.Host() == h {
			return id
		}
	}
	return 0
}

// Counts reports whether id is the disk that counts for its host.
func (m *Membership) Counts(id ID) bool { return m.ID(id.Host()) == id }

// VotingSites are the sites of both halves.
func (m *Membership) VotingSites() quorum.HostSet { return m.Voters.Sites | m.Outgoing.Sites }

// Electors are the hosts whose answer counts in either half.
func (m *Membership) Electors() quorum.HostSet { return m.Voters.Electors() | m.Outgoing.Electors() }

// Halves visits the one or two halves.
func (m *Membership) Halves(yield func(quorum.Half) bool) {
	if yield(m.Voters) && m.Joint() {
		yield(m.Outgoing)
	}
}

// Quorum reports whether the hosts in yes are a quorum of each half.
func (m *Membership) Quorum(yes quorum.HostSet) bool { return m.Trusts(yes, 0) }

// Trusts is Quorum when some of those hosts may be on old disks.
func (m *Membership) Trusts(yes, suspects quorum.HostSet) bool {
	return m.TrustsAmong(yes, yes, suspects)
}

// TrustsAmong is Trusts when more hosts have answered than have said yes.
func (m *Membership) TrustsAmong(answered, yes, suspects quorum.HostSet) bool {
	for half := range m.Halves {
		if !half.ElectsAmong(answered, yes, suspects) {
			return false
		}
	}
	return true
}

// Doubted are the suspects that keep the answers of yes from counting.
func (m *Membership) Doubted(answered, yes, suspects quorum.HostSet) quorum.HostSet {
	if !m.Quorum(yes) {
		return 0
	}
	return suspects.Where(func(h quorum.Host) bool { return !m.TrustsAmong(answered, yes, quorum.Hosts(h)) })
}

// Enter is the joint membership that leads from m to the given voters. Each of
// disks becomes the one that counts for its host, which must not be voting.
func (m *Membership) Enter(voters quorum.Half, sites quorum.HostSet, disks []ID, reason string) Membership {
	next := Membership{Voters: voters, Outgoing: m.Voters, Sites: sites, Changes: m.Changes, Reason: reason}
	switch {
	case !quorum.PanelVotes(voters.Sites.Len()):
		next.Voters.PanelID = 0
	case voters.Panel == m.Voters.Panel && m.Voters.PanelID != 0:
		next.Voters.PanelID = m.Voters.PanelID
	default:
		next.Voters.PanelID = quorum.PanelBit | uint64(m.Index+1)
	}
	next.IDs = slices.Concat(disks, m.IDs)
	slices.SortStableFunc(next.IDs, func(a, b ID) int { return cmp.Compare(a.Host(), b.Host()) })
	next.IDs = slices.CompactFunc(next.IDs, func(a, b ID) bool { return a.Host() == b.Host() })
	return next
}

// Leave is the settled membership that follows the joint m.
func (m *Membership) Leave() Membership {
	next := *m
	next.Outgoing = quorum.Half{}
	if m.Voters.Sites != m.Outgoing.Sites {
		next.Changes++
	}
	return next
}

// Loners are those of either half.
func (m *Membership) Loners() quorum.HostSet { return m.Voters.Loner() | m.Outgoing.Loner() }

// Gone is the retired hosts that no longer have any part, and can be switched off.
func (m *Membership) Gone() quorum.HostSet {
	return m.Retired &^ (m.Sites | m.Voters.Panel | m.Outgoing.Panel)
}
