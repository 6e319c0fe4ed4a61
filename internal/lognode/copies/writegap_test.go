package copies

import (
	"slices"
	"testing"
	"time"

	"holdout/internal/engine"
	"holdout/internal/wire"
)

func TestWritesGoAtThePaceOfEachPartitionsBestCurrentVoter(t *testing.T) {
	asks := func(gap, behind time.Duration) wire.Report {
		r := at(1000)
		r.WriteGap, r.Time = gap, engine.Time(time.Hour-behind)
		return r
	}
	heard := reports{
		"chi/store-0": asks(1, 0), "chi/store-1": asks(9, 0), "ash/store-0": asks(7, 0), "ash/store-1": asks(5, 0), "dal/store-0": asks(0, 0),
	}
	for _, test := range []struct {
		name          string
		voters        []string
		silent, heard reports
		want          time.Duration
	}{
		{"the last voter's slowest store", []string{"chi"}, nil, heard, 9},
		{"the better of two voters for each partition", []string{"chi", "ash"}, nil, heard, 5},
		{"a voter that keeps up", []string{"chi", "ash", "dal"}, nil, heard, 0},
		{"not a store that is silent", []string{"chi", "dal"}, reports{"dal/store-0": asks(0, 0)}, reports{"chi/store-0": asks(1, 0), "chi/store-1": asks(9, 0)}, 9},
		{"not one that is far behind", []string{"chi", "dal"}, nil, reports{"chi/store-0": asks(1, 0), "chi/store-1": asks(9, 0), "dal/store-0": asks(0, time.Second)}, 9},
		{"nor a slow one that is far behind", []string{"chi", "dal"}, nil, reports{"chi/store-0": asks(1, 0), "chi/store-1": asks(2, 0), "dal/store-0": asks(9, time.Second)}, 2},
	} {
		table := newTable()
		if got := table.WriteGap(hear(table, test.silent, test.heard), func(site string) bool { return slices.Contains(test.voters, site) }); got != test.want {
			t.Errorf("%s: got %d, want %d", test.name, got, test.want)
		}
	}
}
