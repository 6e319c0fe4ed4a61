package transfer

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/lab/known"
	"holdout/internal/store/storeconf"
)

// An asker is a site with one store, as a source sees it.
type asker struct {
	from, frozenAt time.Duration // when it begins to ask, and when it stops in the middle of a request, if ever
	partitions     uint64
	inherited      bool
	supplied       bool
	mibPerSecond   int
	stallsWith     uint64 // partitions left, after which its chunks are empty
	failsWith      uint64 // partitions left, after which it cannot keep what it receives

	sending bool
	mib     int // of the present partition, which has 100
}

// finishes returns when each site had all its partitions.
func finishes(askers map[string]*asker) map[string]time.Duration {
	t, done := &turns{tuning: storeconf.DefaultTuning, claims: map[string]*claim{}}, map[string]time.Duration{}
	for now := time.Second; now < 3*time.Hour && len(done) < len(askers); now += time.Second {
		for _, site := range slices.Backward(slices.Sorted(maps.Keys(askers))) {
			a, store := askers[site], cluster.Process(site+"/store-0")
			if now < a.from || a.partitions == 0 || a.frozenAt != 0 && now >= a.frozenAt {
				continue
			}
			n := need{work: a.partitions * wholeWork, supplied: a.supplied}
			if a.inherited {
				n.work = a.partitions
			}
			if a.sending = a.sending || t.ask(now, store, n) == site; !a.sending {
				continue
			}
			if a.partitions == a.stallsWith {
				a.mibPerSecond = 0
			}
			a.mib += a.mibPerSecond
			finished := a.mib >= 100
			if t.advance(now, store, n, a.mibPerSecond<<20) != site || finished {
				t.end(store, cluster.Partition(a.partitions), finished)
				a.sending = false
			}
			if finished && a.partitions == a.failsWith {
				a.mib = 0
			} else if finished {
				if a.mib, a.partitions = 0, a.partitions-1; a.partitions == 0 {
					done[site] = now
				}
			}
		}
	}
	return done
}

func TestSitesTakeTurnsSoThatOneFinishesSoon(t *testing.T) {
	for name, c := range map[string]struct {
		change func(a, b, c *asker)
		order  string
		first  time.Duration // alone, a site takes 100 s
	}{
		"equal":                       {func(_, _, _ *asker) {}, "a b c", 102},
		"one needs only a difference": {func(_, _, c *asker) { c.inherited = true }, "c a b", 102},
		"one is well on its way":      {func(a, _, _ *asker) { a.from = 30 * time.Second }, "b a c", 102},
		"one has another source":      {func(a, _, _ *asker) { a.supplied = true }, "b c a", 102},
		"one has a thin link":         {func(a, _, _ *asker) { a.mibPerSecond = 5 }, "b c a", 106},
		"one freezes":                 {func(a, _, _ *asker) { a.mibPerSecond, a.frozenAt = 50, 20*time.Second }, "b c", 127},
		"one stalls near its end":     {func(a, _, _ *asker) { a.stallsWith = 1 }, "b c", 500},
		"one fails near its end":      {func(a, _, _ *asker) { a.failsWith = 1 }, "b c", 210},
		"the source has a thin link":  {func(a, b, c *asker) { a.mibPerSecond, b.mibPerSecond, c.mibPerSecond = 10, 10, 10 }, "a b c", 1010},
	} {
		askers := map[string]*asker{}
		for _, site := range []string{"a", "b", "c"} {
			askers[site] = &asker{partitions: 100, mibPerSecond: 100}
		}
		c.change(askers["a"], askers["b"], askers["c"])
		done := finishes(askers)
		order := slices.SortedFunc(maps.Keys(done), func(a, b string) int { return int(done[a] - done[b]) })
		if strings.Join(order, " ") != c.order || done[order[0]] > c.first*time.Second {
			t.Errorf("%s: the sites finished at %v; want the order %s, and the first within %d s", name, done, c.order, c.first)
		}
	}
}

// A site is whole only when all its stores are. One store of site a asks a little late, as if it had first to catch up with the log.
func TestTheStoresOfTheLastSiteAllSupplyTheSameSiteFirst(t *testing.T) {
	whole := map[string]time.Duration{}
	for _, late := range []time.Duration{0, 15 * time.Second} {
		askers := map[string]*asker{"a": {from: late, partitions: 100, mibPerSecond: 100}, "b": {partitions: 100, mibPerSecond: 100}}
		for site, at := range finishes(askers) {
			whole[site] = max(whole[site], at)
		}
	}
	var seen error
	if first := min(whole["a"], whole["b"]); first > 120*time.Second {
		seen = fmt.Errorf("no site was whole for %v, though a copy takes 100 s", first)
	}
	known.Bug(t, "sources-choose-different-sites", "no site was whole", seen)
}
