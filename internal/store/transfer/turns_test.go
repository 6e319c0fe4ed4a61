package transfer

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/codec"
	"holdout/internal/store/storeconf"
)

// An asker is a site with one store, as a source sees it.
type asker struct {
	from, frozenAt time.Duration // when it begins to ask, and when it stops in the middle of a request, if ever
	partitions     uint64
	inherited      bool
	supplied       bool
	mibPerSecond   int
	excused        bool   // the source gives way all the time
	stallsWith     uint64 // partitions left, after which its chunks are empty
	failsWith      uint64 // partitions left, after which it cannot keep what it receives

	sending bool
	mib     int // of the present partition, which has 100
}

// finishes returns when each site had all its partitions. Each source has askers of its own, and hears the others a second late.
func finishes(sources ...map[string]*asker) map[string]time.Duration {
	var all []*turns
	for range sources {
		all = append(all, newTurns(storeconf.DefaultTuning))
	}
	done := map[string]time.Duration{}
	for now := time.Second; now < 3*time.Hour && len(done) < len(sources[0]); now += time.Second {
		for i, t := range all {
			for j, other := range all {
				if j != i {
					t.hear(now, cluster.StoreAt("last", j), readStandings(codec.NewReader(other.standings(now).append(nil))))
				}
			}
		}
		for _, site := range slices.Backward(slices.Sorted(maps.Keys(sources[0]))) {
			var left uint64
			for i, askers := range sources {
				askers[site].step(now, all[i], cluster.StoreAt(site, i))
				left += askers[site].partitions
			}
			if left == 0 && done[site] == 0 {
				done[site] = now
			}
		}
	}
	return done
}

// step is one second.
func (a *asker) step(now time.Duration, t *turns, store cluster.Process) {
	if now < a.from || a.partitions == 0 || a.frozenAt != 0 && now >= a.frozenAt {
		return
	}
	if a.excused {
		t.excuse(now)
	}
	n := need{work: a.partitions * wholeWork, supplied: a.supplied}
	if a.inherited {
		n.work = a.partitions
	}
	if a.sending = a.sending || t.ask(now, store, n) == store.Place(); !a.sending {
		return
	}
	if a.partitions == a.stallsWith {
		a.mibPerSecond = 0
	}
	a.mib += a.mibPerSecond
	finished := a.mib >= 100
	if t.advance(now, store, n, a.mibPerSecond<<20) != store.Place() || finished {
		t.end(store, cluster.Partition(a.partitions), finished)
		a.sending = false
	}
	if finished {
		a.mib = 0
	}
	if finished && a.partitions != a.failsWith {
		a.partitions--
	}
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
		"the source gives way":        {func(a, b, c *asker) { a.excused, a.mibPerSecond, b.mibPerSecond, c.mibPerSecond = true, 10, 10, 10 }, "a b c", 1001},
		"and one has a thin link":     {func(a, b, c *asker) { a.excused, a.mibPerSecond, b.mibPerSecond, c.mibPerSecond = true, 2, 10, 10 }, "b c a", 1030},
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

// A site is whole only when all its stores are. In each case the two stores of the last site see different things.
func TestTheStoresOfTheLastSiteAllSupplyTheSameSiteFirst(t *testing.T) {
	for name, change := range map[string]func(a, b *asker){
		"one store asks late":                  func(a, _ *asker) { a.from = 15 * time.Second },
		"one store has a thin link":            func(a, _ *asker) { a.mibPerSecond = 5 },
		"one store needs only a difference":    func(_, b *asker) { b.inherited = true },
		"one store has less to fetch":          func(_, b *asker) { b.partitions = 70 },
		"one store fails to keep what it gets": func(a, _ *asker) { a.failsWith = 99 },
	} {
		var sources []map[string]*asker
		for range 2 {
			sources = append(sources, map[string]*asker{"a": {partitions: 100, mibPerSecond: 100}, "b": {partitions: 100, mibPerSecond: 100}})
		}
		change(sources[1]["a"], sources[1]["b"])
		done := finishes(sources...)
		if len(done) == 0 || slices.Min(slices.Collect(maps.Values(done))) > 120*time.Second {
			t.Errorf("%s: the sites were whole at %v, though a copy takes 100 s", name, done)
		}
	}
}
