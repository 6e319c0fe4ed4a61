package quorum

import (
	"math/rand/v2"
	"slices"
	"testing"

	"holdout/internal/logpos"
)

var (
	testSites     = Hosts(1, 2, 3, 4, 5)
	testWitnesses = Hosts(6, 7, 8)
)

// subsets visits every subset of s.
func subsets(s HostSet) func(func(HostSet) bool) {
	return func(yield func(HostSet) bool) {
		for sub := s; yield(sub) && sub != 0; sub = (sub - 1) & s {
		}
	}
}

// everyHalf visits each voting set that five sites and three witnesses can form, as twins too.
func everyHalf(yield func(Half) bool) {
	for sites := range subsets(testSites) {
		for outside := range subsets(testWitnesses) {
			if sites == 0 {
				continue
			}
			half := Seat(sites, outside)
			if !yield(half) {
				return
			}
			if twins := (Regions{testSites}).Seat(sites, outside); twins != half && !yield(twins) {
				return
			}
			if half.FencedByPanel = true; sites.Len() == 1 && !yield(half) {
				return
			}
		}
	}
}

func TestOfAnyTwoSidesExactlyOneIsAQuorum(t *testing.T) {
	for half := range everyHalf {
		if half.Panel.Len()%2 == 0 {
			t.Fatalf("%+v has an even panel", half)
		}
		for side := range subsets(half.Electors()) {
			one, other := half.IsQuorum(side), half.IsQuorum(half.Electors()&^side)
			// The last site needs its panel, and so do twins, so there a cut can stop both sides.
			if one && other || !one && !other && half.Sites.Len() > 1 && !half.Twins {
				t.Fatalf("%+v: quorum(%b) = %v, and of the rest %v", half, side, one, other)
			}
		}
	}
}

// The naive twin of Half.Elects tries every quorum that might have met before, and every fence.
func TestTrustMeansEveryEarlierQuorumIsRememberedByAnotherHost(t *testing.T) {
	for half := range everyHalf {
		for yes := range subsets(half.Electors()) {
			for suspect := range yes.All() {
				want := half.IsQuorum(yes)
				for earlier := range subsets(half.Electors()) {
					if half.IsQuorum(earlier) && earlier&yes.Without(suspect) == 0 {
						want = false
					}
					// Or they were a fence, of more than one host. That of twins, or of a last site that says so, has most of the panel.
					fence := !half.IsQuorum(half.Electors()&^earlier) && earlier.Len() > 1 && (!half.Twins && !half.FencedByPanel || MostOf(half.Panel, earlier))
					if fence && earlier&yes.Without(suspect) == 0 {
						want = false
					}
				}
				if got := half.Elects(yes, Hosts(suspect)); got != want {
					t.Fatalf("%+v: trusts(%b, suspect %d) = %v, want %v", half, yes, suspect, got, want)
				}
			}
		}
	}
}

func TestReachedByMostIsTheLowerMedian(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		hosts := HostSet(random.Uint64())&testSites | Hosts(1)
		at := map[Host]logpos.Index{}
		var sorted []logpos.Index
		for h := range hosts.All() {
			at[h] = logpos.Index(random.IntN(5))
			sorted = append(sorted, at[h])
		}
		slices.Sort(sorted)
		if got, want := ReachedByMost(hosts, func(h Host) logpos.Index { return at[h] }), sorted[(len(sorted)-1)/2]; got != want {
			t.Fatalf("ReachedByMost(%v) = %d, want %d", at, got, want)
		}
	}
}
