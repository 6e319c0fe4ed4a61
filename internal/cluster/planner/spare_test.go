package planner

import (
	"holdout/internal/voting/quorum"
	"strings"
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/wire"
)

const (
	dead         = cluster.Process("chi/store-0")
	rebuildAfter = 10 * time.Minute
	gib          = 1 << 30
)

// outage has chi/store-0 overdue, in two sites of three stores with a GiB in each partition.
func outage() (*cluster.Cluster, Facts) {
	c := cluster.Loopback([]string{"chi", "dal"}, []string{"nyc"}, 3, 1000)
	facts := Facts{Reports: map[cluster.Process]wire.Report{}, Downtime: map[cluster.Process]time.Duration{dead: rebuildAfter}}
	for _, name := range append(c.Stores("chi")[1:], c.Stores("dal")...) {
		has := c.PartitionsOf(name)
		facts.Reports[name] = wire.Report{Serving: true, Serves: has, Durable: has, Bytes: uint64(has.Len()) * gib, Room: 100 * gib}
	}
	return c, facts
}

func amend(facts *Facts, name cluster.Process, edit func(*wire.Report)) {
	r := facts.Reports[name]
	edit(&r)
	facts.Reports[name] = r
}

func TestAStoreIsGivenUpOnlyIfItsSiteCanRebuildIt(t *testing.T) {
	for name, test := range map[string]struct {
		edit     func(*cluster.Cluster, *Facts)
		failed   bool
		obstacle string
	}{
		"silent for long enough":  {func(*cluster.Cluster, *Facts) {}, true, ""},
		"stalled for as long":     {func(c *cluster.Cluster, f *Facts) { f.Reports[dead] = wire.Report{Serves: c.PartitionsOf(dead)} }, true, ""},
		"not yet":                 {func(_ *cluster.Cluster, f *Facts) { f.Downtime[dead] -= time.Second }, false, ""},
		"rebuilding":              {func(_ *cluster.Cluster, f *Facts) { f.Reports[dead] = wire.Report{} }, false, ""},
		"switched off":            {func(c *cluster.Cluster, _ *Facts) { c.Settings.RebuildAfter = 0 }, false, ""},
		"in a drain":              {func(c *cluster.Cluster, f *Facts) { f.Drained = quorum.Hosts(c.HostOf("chi")) }, false, ""},
		"the only copy":           {func(_ *cluster.Cluster, f *Facts) { delete(f.Reports, "dal/store-0") }, false, "no other store in touch has a current copy"},
		"a neighbour is down too": {func(_ *cluster.Cluster, f *Facts) { delete(f.Reports, "chi/store-1") }, false, "chi/store-1 does not serve"},
		"no room": {func(_ *cluster.Cluster, f *Facts) {
			amend(f, "chi/store-2", func(r *wire.Report) { r.Room = 50 * gib })
		}, false, "chi/store-2 has no room for 43 more"},
		"too few for two copies": {func(c *cluster.Cluster, f *Facts) {
			c.Sites[0].Copies, f.Downtime["chi/store-1"] = 2, rebuildAfter
			delete(f.Reports, "chi/store-1")
		}, false, "too few other stores"},
	} {
		c, facts := outage()
		test.edit(c, &facts)
		next, what := Step(c, facts)
		if failed := next != nil && next.Sites[0].Stores[0].Failed; failed != test.failed {
			t.Errorf("%s: the step is %q", name, what)
		} else if failed && (next.Validate() != nil || next.PartitionsOf(dead) != c.PartitionsOf(dead)) {
			t.Errorf("%s: it keeps only %v: %v", name, next.PartitionsOf(dead), next.Validate())
		}
		obstacle := ""
		if outages := Outages(c, facts); len(outages) > 0 {
			obstacle = outages[0].Obstacle
		}
		if !strings.Contains(obstacle, test.obstacle) || test.obstacle == "" && obstacle != "" {
			t.Errorf("%s: the obstacle is %q", name, obstacle)
		}
	}
}

// obeyAndStep has the stores in touch obey the layout first, though they copy nothing.
func obeyAndStep(c *cluster.Cluster, facts *Facts) *cluster.Cluster {
	for name := range facts.Reports {
		amend(facts, name, func(r *wire.Report) { r.Layout = c.Version })
	}
	if next, _ := Step(c, *facts); next != nil {
		return next
	}
	return c
}

func TestARebuildStopsWhenTheRoomIsGone(t *testing.T) {
	c, facts := outage()
	c = obeyAndStep(c, &facts)
	has := c.PartitionsOf("chi/store-1")
	amend(&facts, "chi/store-1", func(r *wire.Report) { r.Serves, r.Durable, r.Room = has, has, gib })
	if c = obeyAndStep(c, &facts); c.PartitionsOf("chi/store-1") != has || c.PartitionsOf(dead).Len() != 86-maxArriving {
		t.Errorf("the stores hold %v", c.Sites[0].Stores)
	}
	if o := Outages(c, facts)[0]; !o.Failed || !strings.Contains(o.Obstacle, "no room") {
		t.Errorf("%+v", o)
	}
}

func TestAStoreThatReturnsDuringItsRebuildKeepsItsPartitions(t *testing.T) {
	c, facts := outage()
	has := c.PartitionsOf(dead)
	c = obeyAndStep(c, &facts)
	facts.Reports[dead] = wire.Report{Serving: true, Serves: has, Durable: has}
	if c = obeyAndStep(c, &facts); !c.Sites[0].Stores[0].Failed {
		t.Fatal("it is trusted again at once")
	}
	facts.Downtime[dead] -= rebuildAfter / 10
	c = obeyAndStep(obeyAndStep(c, &facts), &facts)
	if store := c.Sites[0].Stores[0]; store.Failed || store.Goal().Intersect(has).Len() < has.Len()-2 {
		t.Errorf("%+v", store)
	}
}

func TestAFailedStoreStaysInTheLayoutAndGetsAShareAgain(t *testing.T) {
	w := newWorld(t, 4, 2)
	w.stores[dead].dead, w.downtime = true, map[cluster.Process]time.Duration{dead: rebuildAfter}
	w.settle()
	for _, store := range w.current().Sites[0].Stores {
		if failed := store.Number == 0; store.Failed != failed || failed != (store.Partitions.Len() == 0) || !failed && store.Partitions.Len() < 170 {
			t.Fatalf("%+v", store)
		}
	}
	w.stores[dead].dead, w.downtime = false, nil
	w.settle()
	w.expectEven(4)
}
