package quorum

// Regions says which hosts can be lost together. It has one set for each region with two hosts
// or more, and no host is in two sets. Every other host is a region of its own.
//
// Sites that share a region are twins. While two or more regions vote, each has one voter: otherwise twins could
// be a majority by themselves, and release writes that the loss of their region would take with it.
type Regions []HostSet

// Of is the given host and all that share its region.
func (r Regions) Of(h Host) HostSet { return r.Around(Hosts(h)) }

// Around is the given hosts and all that share a region with one of them.
func (r Regions) Around(hosts HostSet) HostSet {
	for _, region := range r {
		if region&hosts != 0 {
			hosts |= region
		}
	}
	return hosts
}

// Voting is those of the sites that may vote together: one of each region, or two if all are in one region.
// It chooses among twins by the preferred sets, in their order, and then by rank.
func (r Regions) Voting(sites HostSet, prefer ...HostSet) HostSet {
	if len(r) == 0 || sites == 0 {
		return sites
	}
	oneRegion := sites&^r.Of(sites.First()) == 0
	var voters HostSet
	take := func(candidates HostSet) {
		for h := range (candidates & sites).All() {
			if r.Of(h)&voters == 0 || oneRegion && voters.Len() == 1 {
				voters = voters.With(h)
			}
		}
	}
	for _, preferred := range prefer {
		take(preferred)
	}
	take(sites)
	return voters
}

// Standbys is those of the sites that get no vote beside these voters, because a twin of theirs has one.
func (r Regions) Standbys(sites, voters HostSet) HostSet {
	if voters.Len() < 2 {
		return 0
	}
	return sites & r.Around(voters) &^ voters
}

// AreTwins reports whether a half should have Twins set. A panel of one would make that one
// host as fatal as the machine that the twin was bought to spare, so it keeps the ordinary rule.
func (r Regions) AreTwins(h Half) bool {
	return h.Sites.Len() == 2 && h.Sites&^r.Of(h.Sites.First()) == 0 && h.Panel.Len() >= 3
}

// Seat is the function Seat, with Twins set if it is due.
func (r Regions) Seat(sites, witnesses HostSet) Half {
	h := Seat(sites, witnesses)
	h.Twins = r.AreTwins(h)
	return h
}
