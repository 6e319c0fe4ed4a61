package copies

import (
	"holdout/internal/logpos"
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/wire"
)

func coldAt(index logpos.Index) wire.Report {
	r := at(index)
	r.Cold = true
	return r
}

func TestNoReadSpillsToASiteWithAColdStore(t *testing.T) {
	table, full := newTable(), at(1000)
	full.Full = true
	var routes *Routes
	got := map[string]int{}
	for now := time.Minute; now < time.Minute+spillRise; now += 10 * time.Millisecond {
		for name, r := range (reports{"chi/store-0": full, "chi/store-1": full, "ash/store-0": at(1000), "ash/store-1": coldAt(1000), "dal/store-0": at(1000)}) {
			table.Observe(now, name, holding(table, name, r))
		}
		routes = table.Routes(now, routes)
		for draw := 0.0; draw < 1; draw += 0.01 {
			got[routes.ForRead(draw).StoreOf(0).Place()]++
		}
	}
	if got["ash"] > 0 || got["dal"] == 0 {
		t.Errorf("the reads went to %v, want some at dal and none at ash", got)
	}
}

func TestAColdStoreIsTheLastChoiceToStandIn(t *testing.T) {
	for _, test := range []struct {
		name  string
		heard reports
		want  cluster.Process
	}{
		{"a warm copy comes first", reports{"ash/store-0": coldAt(1000), "dal/store-0": at(990)}, "dal/store-0"},
		{"unless it is far behind", reports{"ash/store-0": coldAt(1000), "dal/store-0": at(500)}, "ash/store-0"},
		{"or there is none", reports{"ash/store-0": coldAt(1000)}, "ash/store-0"},
		{"the own store needs no stand-in", reports{"chi/store-0": coldAt(1000), "dal/store-0": at(1000)}, "chi/store-0"},
	} {
		table := newTable()
		if got := table.Routes(hear(table, nil, test.heard), nil).StoreOf(0); got != test.want {
			t.Errorf("%s: got %s, want %s", test.name, got, test.want)
		}
	}
}
