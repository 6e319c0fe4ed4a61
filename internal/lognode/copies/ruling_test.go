package copies

import (
	"testing"

	"holdout/internal/cluster"
	"holdout/internal/wire"
)

func TestNothingIsReadFromASuspectCopy(t *testing.T) {
	c := cluster.Loopback([]string{"ash", "chi", "dal"}, []string{"nyc"}, 1, 1000)
	key := []byte("aalice")
	p := cluster.PartitionOf(c.HashSecret, key)
	c.SetRuling(p, cluster.Ruling{Suspects: []cluster.Process{"chi/store-0", "dal/store-0"}, Trusted: []cluster.Process{"ash/store-0"}})

	table := NewTable(c, "chi")
	now := hear(table, nil, reports{"ash/store-0": at(500), "chi/store-0": at(1000), "dal/store-0": at(1000)})
	routes := table.Routes(now, nil)
	if routes.StoreOf(p) != "ash/store-0" || routes.Second.StoreOf(p) != "ash/store-0" || routes.StoreOf(p+1) != "chi/store-0" || routes.Refused.Len() > 0 {
		t.Errorf("it asks %s, and then %s; it refuses %v", routes.StoreOf(p), routes.Second.StoreOf(p), routes.Refused)
	}
	if table.routesWithin(table.sites["dal"], now, 0) != nil {
		t.Error("reads may spill to a suspect copy")
	}

	table = NewTable(c, "chi")
	routes = table.Routes(hear(table, reports{"ash/store-0": at(1000)}, reports{"chi/store-0": at(1000)}), nil)
	for _, read := range []*wire.Read{{Keys: [][]byte{key}}, {Scan: &wire.Scan{From: p.FirstHash()}}} {
		if !routes.Refuses(read) || routes.Refused.Len() != 1 || routes.Uncovered.Len() > 0 {
			t.Errorf("with only a suspect in touch, it refuses %v and lacks %v", routes.Refused, routes.Uncovered)
		}
	}
}
