package copies

import (
	"holdout/internal/logpos"
	"math"
	"slices"
	"testing"
	"time"

	"holdout/internal/cluster"
)

// Each site can answer one unit of reads. The table hears from each store whether it got more.
func TestReadsSpillOverOnlyAsFarAsTheOwnStoresAreFull(t *testing.T) {
	const tick, draws = 10 * time.Millisecond, 300
	table := newTable()
	var routes *Routes
	now, got := time.Minute, map[string]float64{}
	// offer gives each site's mean load in the last third of half a minute.
	offer := func(demand float64, ashLag logpos.Index) map[string]float64 {
		mean := map[string]float64{}
		for n := range 3000 {
			now += tick
			for _, s := range table.all {
				report := at(logpos.Index(now / time.Millisecond))
				if s.name.Place() == "ash" {
					report = at(report.Applied.Index - ashLag)
				}
				report.Full = got[s.name.Place()] > 1
				table.Observe(now, s.name, holding(table, s.name, report))
			}
			routes = table.Routes(now, routes)
			clear(got)
			for draw := range draws {
				chosen, p := routes.ForRead(float64(draw)/draws), cluster.Partition(draw%cluster.Partitions)
				store := table.byName[chosen.StoreOf(p)]
				if !store.report.Serves.Has(p) {
					t.Fatalf("%s is asked for partition %d", store.name, p)
				}
				if !slices.Contains(routes.Readers(), store.name) {
					t.Fatalf("a cancellation would not reach %s", store.name)
				}
				if got[store.name.Place()] += demand / draws; n >= 2000 {
					mean[store.name.Place()] += demand / draws / 1000
				}
			}
		}
		return mean
	}
	for _, c := range []struct {
		demand        float64
		ashLag        logpos.Index
		chi, ash, dal float64
	}{{0.9, 0, 0.9, 0, 0}, {2, 0, 1, 0.5, 0.5}, {1.5, 200, 1, 0, 0.5}, {0.9, 0, 0.9, 0, 0}} {
		load := offer(c.demand, c.ashLag)
		if math.Abs(load["chi"]-c.chi)+math.Abs(load["ash"]-c.ash)+math.Abs(load["dal"]-c.dal) > 0.05 {
			t.Errorf("%+v: the sites got %v", c, load)
		}
	}
}

// A new leader's stores are full with the backlog, and those of the dead leader were the furthest along.
func TestNoReadGoesToASiteThatHasJustFallenSilent(t *testing.T) {
	table := newTable()
	full := at(1000)
	full.Full = true
	died := hear(table, nil, reports{"ash/store-0": at(1050), "ash/store-1": at(1050)})
	var routes *Routes
	for now := died + 300*time.Millisecond; now < died+remoteSilence; now += 10 * time.Millisecond {
		for name, r := range (reports{"chi/store-1": full, "dal/store-0": at(1000)}) { // chi/store-0 is down
			table.Observe(now, name, holding(table, name, r))
		}
		routes = table.Routes(now, routes)
		for draw := 0.0; draw < 1; draw += 0.01 {
			if store := routes.ForRead(draw).StoreOf(0); store.Place() == "ash" {
				t.Fatalf("%s is asked %v after its last report", store, now-died)
			}
		}
	}
}
