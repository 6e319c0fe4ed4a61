package copies

import (
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/voting"
	"holdout/internal/wire"
)

// newTable is chi's, which has two stores, as ash does; dal has one.
func newTable() *Table {
	c := cluster.Loopback([]string{"ash", "chi", "dal"}, []string{"nyc"}, 2, 1000)
	c.Sites[2].Stores = c.Sites[2].Stores[:1]
	c.Sites[2].Deal()
	return NewTable(c, "chi")
}

// at is the report of a serving store, in a log that has one entry a millisecond.
func at(index voting.Index) wire.Report {
	return wire.Report{
		Applied: voting.Position{Term: 2, Index: index}, Time: engine.Time(index) * engine.Time(time.Millisecond),
		Flushed: index, Needs: index, Serving: true,
	}
}

func copying(needs voting.Index) wire.Report { return wire.Report{Needs: needs} }

type reports map[cluster.Process]wire.Report

// holding has a serving store report what the layout gives it, unless the test says otherwise.
func holding(table *Table, name cluster.Process, r wire.Report) wire.Report {
	if r.Serving && r.Serves.Len() == 0 {
		r.Serves = table.byName[name].layout.Partitions
		r.Durable = r.Serves
	}
	return r
}

// hear has the table hear the silent stores long before now, and the others at now.
func hear(table *Table, silent, heard reports) (now voting.Time) {
	for name, r := range silent {
		table.Observe(0, name, holding(table, name, r))
	}
	for name, r := range heard {
		table.Observe(time.Minute, name, holding(table, name, r))
	}
	return time.Minute
}

func TestRoutes(t *testing.T) {
	for _, test := range []struct {
		name          string
		silent, heard reports
		want          cluster.Process // for partition 0
	}{
		{"the own store, though a little behind", nil, reports{"chi/store-0": at(900), "ash/store-0": at(1000)}, "chi/store-0"},
		{"not one that is far behind", nil, reports{"chi/store-0": at(500), "ash/store-0": at(1000)}, "ash/store-0"},
		{"not one that is silent", reports{"chi/store-0": at(1000)}, reports{"dal/store-0": at(1000)}, "dal/store-0"},
		{"not one that is copying", nil, reports{"chi/store-0": copying(0), "ash/store-0": at(1)}, "ash/store-0"},
		{"the furthest of the others", nil, reports{"ash/store-0": at(990), "dal/store-0": at(1000)}, "dal/store-0"},
		{"not one that lacks the partition", nil, reports{"ash/store-1": at(1000), "dal/store-0": at(1)}, "dal/store-0"},
	} {
		table := newTable()
		routes := table.Routes(hear(table, test.silent, test.heard), nil)
		if got := routes.StoreOf(0); got != test.want || routes.Uncovered.Has(0) {
			t.Errorf("%s: got %s, want %s", test.name, got, test.want)
		}
	}
}

func TestRoutesDoNotFollowTheTimingOfReports(t *testing.T) {
	table := newTable()
	first := table.Routes(hear(table, nil, reports{"ash/store-0": at(1000), "dal/store-0": at(990)}), nil)
	second := table.Routes(hear(table, nil, reports{"dal/store-0": at(1090)}), first)
	if got := second.StoreOf(0); got != "ash/store-0" || second.Applied != 1000 {
		t.Errorf("partition 0 is at %s, and all have applied %d", got, second.Applied)
	}
}

func TestPartitionsWithoutACopyAreUncovered(t *testing.T) {
	table := newTable()
	routes := table.Routes(hear(table, reports{"chi/store-0": at(5)}, reports{"chi/store-1": at(9)}), nil)
	if routes.Uncovered != routes.PartitionsOf("chi/store-0") || routes.Uncovered.Len() != cluster.Partitions/2 {
		t.Errorf("%d partitions are uncovered", routes.Uncovered.Len())
	}
}

func TestOwnCopyHasAHoleUnlessEveryStoreCanFollow(t *testing.T) {
	cold := at(50)
	cold.Cold = true
	for _, test := range []struct {
		name          string
		silent, heard reports
		want          voting.Copy
	}{
		{"whole", nil, reports{"chi/store-0": at(60), "chi/store-1": at(50)}, voting.Copy{Whole: true, Applied: 50}},
		{"cold", nil, reports{"chi/store-0": at(60), "chi/store-1": cold}, voting.Copy{Whole: true, Cold: true, Applied: 50}},
		{"never heard", nil, reports{"chi/store-0": at(60)}, voting.Copy{}},
		{"silent", reports{"chi/store-1": at(55)}, reports{"chi/store-0": at(60)}, voting.Copy{Applied: 55}},
		{"copying", nil, reports{"chi/store-0": at(60), "chi/store-1": copying(55)}, voting.Copy{}},
		{"below the base", nil, reports{"chi/store-0": at(60), "chi/store-1": at(49)}, voting.Copy{Applied: 49}},
	} {
		table := newTable()
		if got := table.Own(hear(table, test.silent, test.heard), 50); got != test.want {
			t.Errorf("%s: got %+v, want %+v", test.name, got, test.want)
		}
	}
}

func TestTrimKeepsWhatTheLastCopyNeeds(t *testing.T) {
	const wanted, forced = 800, 400
	for _, test := range []struct {
		name          string
		silent, heard reports // chi/store-1 is current throughout
		want          Trim
	}{
		{"all flushed", nil, reports{"chi/store-0": at(900)}, Trim{UpTo: wanted}},
		{"a live store is waited for", nil, reports{"chi/store-0": at(600), "ash/store-0": at(900)}, Trim{UpTo: 600}},
		{"but not beyond twice the size", nil, reports{"chi/store-0": at(100), "ash/store-0": at(900)}, Trim{UpTo: forced}},
		{"so is a copy under way", nil, reports{"chi/store-0": copying(600), "ash/store-0": at(900)}, Trim{UpTo: 600}},
		{"a dead store is left behind", reports{"chi/store-0": at(100)}, reports{"dal/store-0": at(900)}, Trim{UpTo: wanted}},
		{"only as far as a peer has flushed", reports{"chi/store-0": at(100)}, reports{"ash/store-0": at(300)}, Trim{300, "chi/store-0"}},
		{"a silent peer is no copy", reports{"chi/store-0": at(100), "ash/store-0": at(900)}, nil, Trim{100, "chi/store-0"}},
		{"nor is one with other partitions", reports{"chi/store-0": at(100)}, reports{"ash/store-1": at(900)}, Trim{100, "chi/store-0"}},
		{"a store not heard since the start may need it all", nil, nil, Trim{0, "chi/store-0"}},
	} {
		table := newTable()
		hear(table, nil, reports{"chi/store-1": at(900)})
		if got := table.Trim(hear(table, test.silent, test.heard), wanted, forced); got != test.want {
			t.Errorf("%s: got %+v, want %+v", test.name, got, test.want)
		}
	}
}
