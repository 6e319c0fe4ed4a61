package votingsim

import (
	"slices"
	"strings"
	"time"

	"holdout/internal/voting/quorum"
)

// Every run has the places of the demo cluster, numbered from 1: five sites in
// rank order, then three entry points.
var placeNames = [...]string{"", "ash", "chi", "dal", "sjc", "sea", "nyc", "den", "lax"}

// hostSlots sizes arrays that are indexed by host.
const hostSlots = len(placeNames)

var (
	allSites     = quorum.Hosts(1, 2, 3, 4, 5)
	allWitnesses = quorum.Hosts(6, 7, 8)
	allHosts     = allSites | allWitnesses
)

// roundTripsMs has a row for each host, with its round trips to the later ones.
var roundTripsMs = [hostSlots][]int{
	1: {18, 30, 62, 66, 6, 38, 60},
	2: {22, 48, 44, 18, 20, 46},
	3: {38, 48, 36, 16, 32},
	4: {18, 66, 26, 10},
	5: {62, 28, 26},
	6: {42, 64},
	7: {28},
}

func usualRoundTrip(a, b quorum.Host) time.Duration {
	if a == b {
		return 0
	}
	a, b = min(a, b), max(a, b)
	return time.Duration(roundTripsMs[a][b-a-1]) * time.Millisecond
}

func hostNamed(name string) (quorum.Host, bool) {
	i := slices.Index(placeNames[:], name)
	return quorum.Host(i), i > 0
}

func names(set quorum.HostSet) string {
	if set == 0 {
		return "nobody"
	}
	var all []string
	for h := range set.All() {
		all = append(all, placeNames[h])
	}
	return strings.Join(all, ", ")
}

func listed(set quorum.HostSet) []quorum.Host { return slices.Collect(set.All()) }

func where(set quorum.HostSet, keep func(quorum.Host) bool) quorum.HostSet {
	var kept quorum.HostSet
	for h := range set.All() {
		if keep(h) {
			kept |= quorum.Hosts(h)
		}
	}
	return kept
}
