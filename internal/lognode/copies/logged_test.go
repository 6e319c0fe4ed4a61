package copies

import (
	"slices"
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/wire"
)

func TestEachPartitionIsLoggedAsFarAsTheBestVoterHasIt(t *testing.T) {
	logged := func(n uint64) wire.Report {
		r := at(1000)
		r.Logged = wire.Logged{Time: engine.Time(n), Writes: n}
		return r
	}
	heard := reports{"chi/store-0": logged(900), "chi/store-1": logged(100), "ash/store-0": logged(200), "ash/store-1": logged(500), "dal/store-0": logged(950)}
	for _, test := range []struct {
		name          string
		voters        []string
		silent, heard reports
		want          uint64
	}{
		{"the last voter's slowest store", []string{"chi"}, nil, heard, 100},
		{"the better of two voters for each partition", []string{"chi", "ash"}, nil, heard, 500},
		{"a voter that keeps up", []string{"chi", "ash", "dal"}, nil, heard, 950},
		{"not a store that is silent", []string{"chi", "dal"}, reports{"dal/store-0": logged(950)}, reports{"chi/store-0": logged(900), "chi/store-1": logged(100)}, 100},
		{"not one that writes must not wait for", []string{"chi"}, nil, reports{"chi/store-0": logged(900), "chi/store-1": logged(0)}, 900},
		{"a hung store, although a full one has its partitions", []string{"chi", "dal"}, nil, reports{"chi/store-0": logged(100), "dal/store-0": logged(0)}, 100},
		{"nothing, if that is all of them", []string{"dal"}, nil, reports{"dal/store-0": logged(0)}, 0},
	} {
		table := newTable()
		got := table.Logged(hear(table, test.silent, test.heard), func(site string) bool { return slices.Contains(test.voters, site) })
		if got != logged(test.want).Logged {
			t.Errorf("%s: got %+v, want %d", test.name, got, test.want)
		}
	}
}

// Any store that counts may become the last copy. So it has logged all but the last 3 s, or writes wait for it.
func TestNoStoreThatCountsLacksOverThreeSecondsOfWritesThatWentOn(t *testing.T) {
	const hangsAt, returnsAt, step = 5 * time.Second, 65 * time.Second, 10 * time.Millisecond
	for name, test := range map[string]struct {
		hung       []cluster.Process
		passedOver bool
	}{
		"no disk hangs":       {nil, false},
		"one store":           {[]cluster.Process{"chi/store-0"}, true},
		"a whole site":        {[]cluster.Process{"chi/store-0", "chi/store-1"}, true},
		"every voter's store": {[]cluster.Process{"chi/store-0", "chi/store-1", "dal/store-0"}, false},
	} {
		table, stores := newTable(), []cluster.Process{"chi/store-0", "chi/store-1", "dal/store-0"}
		for now := 2 * time.Second; now < returnsAt+time.Second; now += step { // with a write in each millisecond
			for _, store := range stores {
				r, logged := at(1), now-time.Second
				if slices.Contains(test.hung, store) && now < returnsAt {
					logged = min(logged, hangsAt)
				}
				r.Writes, r.Logged = uint64(now.Milliseconds()), wire.Logged{Time: engine.Time(logged), Writes: uint64(logged.Milliseconds())}
				table.Observe(now, store, holding(table, store, r))
			}
			table.Tick(now)
			awaited := table.Logged(now, func(site string) bool { return site != "ash" })
			for _, store := range stores {
				r, _ := table.Last(now, store)
				lacks, passedOver := now-time.Duration(r.Logged.Time), table.PassedOver(now, store, awaited)
				if lacks >= wire.CrashLossBound && !passedOver && awaited.Writes > r.Logged.Writes {
					t.Fatalf("%s: %s counts and writes go on, while its redo log lacks %v of them", name, store, lacks)
				}
				if passedOver && (lacks < wire.MaxUnlogged || !test.passedOver) {
					t.Fatalf("%s: %s is passed over at %v, when it lacks %v", name, store, now, lacks)
				}
			}
			if test.passedOver && time.Duration(awaited.Time) < now-time.Second {
				t.Fatalf("%s: writes wait at %v beside a sound site", name, now)
			}
		}
	}
}

func TestAnOwnStoreThatMissesItsReportsStillHoldsWritesBack(t *testing.T) {
	hung, sound := at(1000), at(1000)
	hung.Logged, sound.Logged = wire.Logged{Time: 100, Writes: 100}, wire.Logged{Time: 900, Writes: 900}
	for _, silence := range []time.Duration{0, localSilence + 1, remoteSilence} {
		table := newTable()
		table.Observe(0, "chi/store-0", holding(table, "chi/store-0", hung))
		table.Observe(silence, "chi/store-1", holding(table, "chi/store-1", sound))
		if got := table.Logged(silence, func(site string) bool { return site == "chi" }); got != hung.Logged {
			t.Errorf("after %v of silence, writes wait for %+v", silence, got)
		}
	}
}
