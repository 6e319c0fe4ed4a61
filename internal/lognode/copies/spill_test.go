package copies

import (
	"math"
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/voting"
)

// Each site can answer one unit of reads. The table hears from each store whether it got more.
func TestReadsSpillOverOnlyAsFarAsTheOwnStoresAreFull(t *testing.T) {
	const tick, draws = 10 * time.Millisecond, 300
	table := newTable()
	var routes *Routes
	now, got := time.Minute, map[string]float64{}
	// offer gives each site's mean load in the last third of half a minute.
	offer := func(demand float64, ashLag voting.Index) map[string]float64 {
		mean := map[string]float64{}
		for n := range 3000 {
			now += tick
			for _, s := range table.all {
				report := at(voting.Index(now / time.Millisecond))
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
				if got[store.name.Place()] += demand / draws; n >= 2000 {
					mean[store.name.Place()] += demand / draws / 1000
				}
			}
		}
		return mean
	}
	for _, c := range []struct {
		demand        float64
		ashLag        voting.Index
		chi, ash, dal float64
	}{{0.9, 0, 0.9, 0, 0}, {2, 0, 1, 0.5, 0.5}, {1.5, 200, 1, 0, 0.5}, {0.9, 0, 0.9, 0, 0}} {
		load := offer(c.demand, c.ashLag)
		if math.Abs(load["chi"]-c.chi)+math.Abs(load["ash"]-c.ash)+math.Abs(load["dal"]-c.dal) > 0.05 {
			t.Errorf("%+v: the sites got %v", c, load)
		}
	}
}
