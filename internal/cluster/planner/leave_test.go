package planner

import (
	"testing"

	"holdout/internal/cluster"
	"holdout/internal/wire"
)

func TestADrainedStoreStaysWhileItMayHaveTheLastCopy(t *testing.T) {
	all, some := cluster.AllPartitions(), cluster.PartitionSet{}
	some.Add(7)
	for name, test := range map[string]struct {
		drained  *wire.Report // nil if it is silent
		received cluster.PartitionSet
		leaves   bool
	}{
		"it has dropped everything":                     {&wire.Report{Serving: true}, all, true},
		"it still keeps a partition for the receiver":   {&wire.Report{Serving: true, Feed: some}, all, false},
		"it is out of service, and may never drop that": {&wire.Report{Feed: some}, all, true},
		"it is silent": {nil, all, true},
		"it is silent, and the receiver has lost a file": {nil, all.Without(some), false},
	} {
		c := cluster.Loopback([]string{"chi"}, []string{"nyc"}, 2, 1000)
		stores := c.Sites[0].Stores
		stores[0].Partitions, stores[1].Partitions, stores[1].Draining = all, cluster.PartitionSet{}, true
		reports := map[cluster.Process]wire.Report{"chi/store-0": {Layout: c.Version, Serving: true, Feed: all, Serves: test.received, Durable: test.received}}
		if test.drained != nil {
			reports["chi/store-1"] = *test.drained
		}
		next, what := Step(c, Facts{Reports: reports})
		if left := next != nil && len(next.Sites[0].Stores) == 1; left != test.leaves {
			t.Errorf("%s: the step is %q", name, what)
		}
	}
}
