package votingsim

import (
	"fmt"

	"holdout/internal/voting/protocol"
	"holdout/internal/voting/quorum"
)

// A seating is the judge's own reading of a protocol.Membership, with the quorum
// arithmetic done again from internal/voting/ARGUMENT.md. Unless it is joint, its halves are equal.
type seating struct {
	old, new half
	joint    bool
	disks    [hostSlots]protocol.ID
}

type half struct {
	sites, panel quorum.HostSet
	twins        bool
}

func halfOfMembership(h quorum.Half) half { return half{h.Sites, h.Panel, h.Twins} }

func seatingOf(m protocol.Membership) seating {
	st := seating{new: halfOfMembership(m.Voters), old: halfOfMembership(m.Outgoing)}
	if st.joint = st.old.sites != 0; !st.joint {
		st.old = st.new
	}
	for _, id := range m.IDs {
		st.disks[id.Host()] = id
	}
	return st
}

// hosts are all that have a seat in either half, as a voter or on the panel.
func (st seating) hosts() quorum.HostSet {
	return st.old.sites | st.old.panel | st.new.sites | st.new.panel
}

// seats reports whether the host has a seat, and with that very disk.
func (st seating) seats(h quorum.Host, disk protocol.ID) bool {
	return st.hosts().Has(h) && st.disks[h] == disk
}

func (st seating) quorumIn(set quorum.HostSet) bool {
	return st.old.quorumIn(set) && st.new.quorumIn(set)
}

// loners are the sites that are a quorum of either half by themselves.
func (st seating) loners() quorum.HostSet {
	return where(st.old.sites|st.new.sites, func(h quorum.Host) bool {
		return st.old.quorumIn(quorum.Hosts(h)) || st.new.quorumIn(quorum.Hosts(h))
	})
}

func (st seating) mostSitesIn(set quorum.HostSet) bool {
	return most(st.old.sites, set) && most(st.new.sites, set)
}

// quorumIn is most of the sites; or half of them with most of the panel; but
// the last site needs most of the panel too, and so do twins.
func (h half) quorumIn(set quorum.HostSet) bool {
	switch present := (h.sites & set).Len(); {
	case h.sites.Len() == 1 || h.twins:
		return present > 0 && most(h.panel, set)
	case 2*present == h.sites.Len():
		return most(h.panel, set)
	}
	return most(h.sites, set)
}

func most(of, set quorum.HostSet) bool { return (of & set).Len() > (of &^ set).Len() }

func (st seating) String() string {
	if st.joint {
		return fmt.Sprintf("%v, changing to %v", st.old, st.new)
	}
	return st.new.String()
}

func (h half) String() string {
	if h.twins {
		return fmt.Sprintf("twins (%s) with panel (%s)", names(h.sites), names(h.panel))
	}
	return fmt.Sprintf("voters (%s) with panel (%s)", names(h.sites), names(h.panel))
}
