package copies

import (
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/logpos"
	"holdout/internal/voting"
	"holdout/internal/voting/protocol"
	"holdout/internal/voting/quorum"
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
func at(index logpos.Index) wire.Report {
	return wire.Report{
		Applied: logpos.Position{Term: 2, Index: index}, Times: engine.Times{Time: engine.Time(index) * engine.Time(time.Millisecond)},
		Flushed: index, Needs: index, Serving: true,
	}
}

func copying(needs logpos.Index) wire.Report { return wire.Report{Needs: needs} }

type reports map[cluster.Process]wire.Report

// holding has a serving store report what the layout gives it, unless the test says otherwise.
func holding(table *Table, name cluster.Process, r wire.Report) wire.Report {
	if r.Serving && r.Serves.Len() == 0 {
		r.Serves = table.byName[name].layout.Partitions
		r.Durable = r.Serves
	}
	r.Feed = table.byName[name].layout.Partitions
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

// This log has never heard its own store, so only the log itself can tell that ash's is behind.
func TestAStoreThatCannotCatchUpIsNoCopy(t *testing.T) {
	for behind, uncovered := range map[time.Duration]bool{time.Second: false, 4 * time.Second: false, 6 * time.Second: true, 50 * time.Second: true} {
		table := newTable()
		for now := time.Duration(0); now <= time.Minute; now += voting.TickEvery {
			table.SetReleased(now, logpos.Index(now.Milliseconds()))
		}
		routes := table.Routes(hear(table, nil, reports{"ash/store-0": at(logpos.Index((time.Minute - behind).Milliseconds()))}), nil)
		if routes.Uncovered.Has(0) != uncovered || uncovered && routes.StoreOf(0) != "chi/store-0" {
			t.Errorf("with ash's store %v behind, partition 0 is at %s, and uncovered is %v", behind, routes.StoreOf(0), !uncovered)
		}
	}
}

func TestOwnCopyHasAHoleUnlessEveryStoreCanFollow(t *testing.T) {
	cold, unflushed := at(50), at(55)
	cold.Cold, unflushed.Flushed = true, 49
	for _, test := range []struct {
		name          string
		silent, heard reports
		want          protocol.Copy
	}{
		{"whole", nil, reports{"chi/store-0": at(60), "chi/store-1": at(50)}, protocol.Copy{Whole: true, Applied: 50}},
		{"cold", nil, reports{"chi/store-0": at(60), "chi/store-1": cold}, protocol.Copy{Whole: true, Cold: true, Applied: 50}},
		{"never heard", nil, reports{"chi/store-0": at(60)}, protocol.Copy{}},
		{"silent", reports{"chi/store-1": at(55)}, reports{"chi/store-0": at(60)}, protocol.Copy{Applied: 55}},
		{"copying", nil, reports{"chi/store-0": at(60), "chi/store-1": copying(55)}, protocol.Copy{Dependent: true}},
		{"below the base", nil, reports{"chi/store-0": at(60), "chi/store-1": at(49)}, protocol.Copy{Dependent: true, Applied: 49}},
		{"silent, and left behind", reports{"chi/store-1": at(49)}, reports{"chi/store-0": at(60)}, protocol.Copy{Dependent: true, Applied: 49}},
		{"a crash would leave it behind", nil, reports{"chi/store-0": at(60), "chi/store-1": unflushed}, protocol.Copy{Dependent: true, Applied: 55}},
	} {
		table := newTable()
		if got := table.Own(hear(table, test.silent, test.heard), 50); got != test.want {
			t.Errorf("%s: got %+v, want %+v", test.name, got, test.want)
		}
	}
}

// The log of these tests is within its usual size after wanted, and within its room after forced.
const base, wanted, forced = 50, 800, 400

type trim struct {
	upTo   logpos.Index
	heldBy cluster.Process
}

func trimOf(table *Table, now voting.Time, nonVoter bool) trim {
	upTo, need := table.Needs(now, base).Trim(wanted, forced, nonVoter)
	return trim{upTo, need.For}
}

type trimCase struct {
	name          string
	silent, heard reports // chi/store-1 is current throughout
	upTo          logpos.Index
}

func expectTrims(t *testing.T, nonVoter bool, cases []trimCase) {
	for _, test := range cases {
		table, want := newTable(), trim{test.upTo, "chi/store-0"}
		if hear(table, nil, reports{"chi/store-1": at(900)}); test.upTo == wanted {
			want.heldBy = ""
		}
		if got := trimOf(table, hear(table, test.silent, test.heard), nonVoter); got != want {
			t.Errorf("%s: got %+v, want %+v", test.name, got, want)
		}
	}
}

func TestAVoterKeepsWhatItsStoresNeed(t *testing.T) {
	peer := reports{"dal/store-0": at(900)}
	expectTrims(t, false, []trimCase{
		{"all flushed", nil, reports{"chi/store-0": at(900)}, wanted},
		{"a live store is waited for", nil, reports{"chi/store-0": at(600), "ash/store-0": at(900)}, 600},
		{"even without room", nil, reports{"chi/store-0": at(100), "ash/store-0": at(900)}, 100},
		{"so is a dead one, whatever the peers have", reports{"chi/store-0": at(100)}, peer, 100},
		{"a store not heard since the start may need it all", nil, peer, 0},
		{"a copy under way is waited for", nil, reports{"chi/store-0": copying(600), "ash/store-0": at(900)}, 600},
		{"but only while there is room", nil, reports{"chi/store-0": copying(100), "ash/store-0": at(900)}, forced},
		{"a store that is behind the log's base has no use for it", reports{"chi/store-0": at(base - 1)}, peer, wanted},
	})
}

func TestTrimKeepsWhatTheLastCopyNeeds(t *testing.T) {
	dead := reports{"chi/store-0": at(100)}
	expectTrims(t, true, []trimCase{
		{"a dead store is waited for while there is room", reports{"chi/store-0": at(600)}, reports{"dal/store-0": at(900)}, 600},
		{"and then left behind", dead, reports{"dal/store-0": at(900)}, forced},
		{"so is a live one", nil, reports{"chi/store-0": at(100), "ash/store-0": at(900)}, forced},
		{"only as far as a peer has flushed", dead, reports{"ash/store-0": at(300)}, 300},
		{"a silent peer is no copy", reports{"chi/store-0": at(100), "ash/store-0": at(900)}, nil, 100},
		{"nor is one with other partitions", dead, reports{"ash/store-1": at(900)}, 100},
		{"a store not heard since the start may need it all", nil, nil, 0},
		{"a rebuild needs the log from where its source is", nil, reports{"chi/store-0": copying(0), "ash/store-0": at(300)}, 300},
	})
}

func TestAStoreWithNoPartitionsIsNotLeftBehind(t *testing.T) {
	table := NewTable(cluster.Loopback([]string{"chi"}, []string{"nyc"}, 2, 1000), "chi")
	all := cluster.AllPartitions()
	table.Observe(0, "chi/store-0", wire.Report{Applied: logpos.Position{Index: 900}, Flushed: 900, Needs: 900, Serving: true, Feed: all, Serves: all, Durable: all})
	table.Observe(0, "chi/store-1", wire.Report{Applied: logpos.Position{Index: 800}})
	table.byName["chi/store-0"].layout.Partitions, table.byName["chi/store-1"].layout.Partitions = all, cluster.PartitionSet{}
	if got := table.Needs(0, 700).Useful; got != (Need{800, "chi/store-1"}) {
		t.Fatalf("the log is kept for %+v", got)
	}
}

func TestRoutesSayWhichSitesHaveRoomWhereACopyHasNone(t *testing.T) {
	table, full, roomy := newTable(), at(100), at(100)
	full.Bytes, roomy.Room = 1<<30, 1<<40
	heard := reports{"ash/store-0": roomy, "ash/store-1": roomy, "chi/store-0": roomy, "chi/store-1": roomy}
	if room := table.Routes(hear(table, nil, heard), nil).Room; room != nil {
		t.Errorf("all have room, and it lists %v", room)
	}
	heard["chi/store-1"] = full
	if room := table.Routes(hear(table, nil, heard), nil).Room; len(room) != 1 || room[0] != quorum.Hosts(1) {
		t.Errorf("it lists %v, want only ash", room)
	}
}
