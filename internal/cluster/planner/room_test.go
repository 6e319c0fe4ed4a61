package planner

import (
	"slices"
	"strings"
	"testing"

	"holdout/internal/cluster"
	"holdout/internal/wire"
)

// Each partition has a GiB. The receiver's disk takes forty more, so the move must stop before that, and go on once the disk has grown.
func TestEveryMoveWaitsForRoom(t *testing.T) {
	const receiver = cluster.Process("chi/store-1")
	var none cluster.PartitionSet
	for name, change := range map[string]func(*cluster.Site){
		"a drain":     func(s *cluster.Site) { s.Stores[0].Draining = true },
		"more copies": func(s *cluster.Site) { s.Copies = 2 },
		"a new store": func(s *cluster.Site) { s.Stores[0].Partitions, s.Stores[1].Partitions = cluster.AllPartitions(), none },
		"a new site":  func(s *cluster.Site) { s.Stores[0].Partitions, s.Stores[1].Partitions = none, none },
	} {
		c := cluster.Loopback([]string{"chi", "dal"}, []string{"nyc"}, 2, 1000)
		change(&c.Sites[0])
		balance(&c.Sites[0])
		disk, reports := uint64(c.PartitionsOf(receiver).Len()+40)*gib, map[cluster.Process]wire.Report{}
		settle := func() {
			for next := c; next != nil; next, _ = Step(c, Facts{Reports: reports}) {
				c = next
				for _, store := range append(c.Stores("chi"), c.Stores("dal")...) {
					has := c.PartitionsOf(store)
					r := wire.Report{Layout: c.Version, Serving: true, Serves: has, Durable: has, Bytes: uint64(has.Len()) * gib, Room: 1000 * gib}
					if store == receiver {
						r.Room = disk - min(disk, r.Bytes)
					}
					reports[store] = r
				}
			}
		}
		settle()
		if r := reports[receiver]; r.ShortOfSpace() || r.Room >= 3*gib {
			t.Errorf("%s leaves the receiver %d GiB of room", name, r.Room/gib)
		}
		if moves := Moves(c, reports); !slices.ContainsFunc(moves, func(m Move) bool { return m.Store == receiver && strings.Contains(m.String(), "no room") }) {
			t.Errorf("%s does not say what it waits for: %v", name, moves)
		}
		disk = 1000 * gib
		if settle(); len(Moves(c, reports)) > 0 {
			t.Errorf("%s does not finish on a larger disk: %v", name, Moves(c, reports))
		}
	}
}

// The receiver has not flushed its last lot, so it reports half of its size. With all of it, it is about to be short of space.
func TestAMoveStopsWellBeforeWritesWould(t *testing.T) {
	const mib = 1 << 20
	c := cluster.Loopback([]string{"chi"}, []string{"nyc"}, 4, 1000)
	reports := map[cluster.Process]wire.Report{}
	for _, store := range c.Stores("chi") {
		reports[store] = wire.Report{Serves: c.PartitionsOf(store), Bytes: 256 * mib}
	}
	reports["chi/store-1"] = wire.Report{Serves: c.PartitionsOf("chi/store-1"), Bytes: 128 * mib, Room: 520 * mib}
	if fits(reports, "chi/store-1", 1) {
		t.Error("it is given another partition")
	}
}
