package copies

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"holdout/internal/engine"
	"holdout/internal/lab/known"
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
		{"nothing, if that is all of them", []string{"dal"}, nil, reports{"dal/store-0": logged(0)}, 0},
	} {
		table := newTable()
		got := table.Logged(hear(table, test.silent, test.heard), func(site string) bool { return slices.Contains(test.voters, site) })
		if got != logged(test.want).Logged {
			t.Errorf("%s: got %+v, want %d", test.name, got, test.want)
		}
	}
}

// Any site that counts as whole may become the last voter. So writes must wait for its redo logs, or it must not count.
func TestNoWholeVoterLacksAMinuteOfWritesInItsRedoLogs(t *testing.T) {
	const minute = 60_000
	sound, slow := at(minute), at(minute)
	sound.Logged, slow.Logged = wire.Logged{Time: sound.Time, Writes: minute}, wire.Logged{Time: at(1).Time, Writes: 1}
	table := newTable()
	now := hear(table, nil, reports{"chi/store-0": slow, "chi/store-1": slow, "dal/store-0": sound})
	awaited := table.Logged(now, func(site string) bool { return site != "ash" })
	var seen error
	if lacks := time.Duration(awaited.Time - slow.Logged.Time); lacks > wire.CrashLossBound && table.Own(now, 0).Whole {
		seen = fmt.Errorf("chi counts as whole and writes go on, while its redo logs lack %v of them", lacks)
	}
	known.Bug(t, "slow-copy-loses-more", "counts as whole and writes go on", seen)
}
