package votingsim

import (
	"slices"
	"strings"
	"time"

	"holdout/internal/voting"
)

// Every run has the places of the demo cluster, numbered from 1: five sites in
// rank order, then three entry points.
var placeNames = [...]string{"", "ash", "chi", "dal", "sjc", "sea", "nyc", "den", "lax"}

// hostSlots sizes arrays that are indexed by host.
const hostSlots = len(placeNames)

var (
	allSites     = voting.Hosts(1, 2, 3, 4, 5)
	allWitnesses = voting.Hosts(6, 7, 8)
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

func usualRoundTrip(a, b voting.Host) time.Duration {
	if a == b {
		return 0
	}
	a, b = min(a, b), max(a, b)
	return time.Duration(roundTripsMs[a][b-a-1]) * time.Millisecond
}

func hostNamed(name string) (voting.Host, bool) {
	i := slices.Index(placeNames[:], name)
	return voting.Host(i), i > 0
}

func names(set voting.HostSet) string {
	if set == 0 {
		return "nobody"
	}
	var all []string
	for h := range set.All() {
		all = append(all, placeNames[h])
	}
	return strings.Join(all, ", ")
}

func listed(set voting.HostSet) []voting.Host { return slices.Collect(set.All()) }

func where(set voting.HostSet, keep func(voting.Host) bool) voting.HostSet {
	var kept voting.HostSet
	for h := range set.All() {
		if keep(h) {
			kept |= voting.Hosts(h)
		}
	}
	return kept
}
