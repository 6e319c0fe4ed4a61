package planner

import (
	"encoding/json"
	"testing"

	"holdout/internal/cluster"
)

// FuzzChange gives the leader any two requests of an operator. Each must be
// refused, or make a layout that every process will take.
func FuzzChange(f *testing.F) {
	at := func(host string) cluster.Endpoint { return cluster.Endpoint{Peer: host + ":1", Admin: host + ":2"} }
	seeds := []Change{
		{Site: "chi", AddStores: []cluster.Endpoint{at("a")}, Drain: []cluster.Process{"chi/store-0"}, Copies: 2, MoveRate: 1 << 20},
		{AddSite: &cluster.Site{Name: "den", Copies: 1, Log: at("b"), Stores: []cluster.Store{{Endpoint: at("c")}}}, Retire: "chi"},
		{AddSite: &cluster.Site{Name: "den", Log: at("b")}},
		{AddEntry: &cluster.Entry{Name: "sea", Gateways: []cluster.Gateway{{Endpoint: at("d"), Client: "d:3"}}, Witness: at("e")}, Retire: "nyc"},
		{Entry: "nyc", AddGateways: []cluster.Gateway{{Endpoint: at("h"), Client: "h:3"}}, RemoveGateways: []cluster.Process{"nyc/gateway"}},
		{Readdress: "nyc/gateway", Addresses: []string{"f:1", "f:2", "f:3"}},
		{Readdress: "chi/store-1", Addresses: []string{"g:1", "g:2"}},
	}
	for n, change := range seeds {
		first, _ := json.Marshal(change)
		second, _ := json.Marshal(seeds[(n+1)%len(seeds)])
		f.Add(first, second)
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		c := cluster.Loopback([]string{"ash", "chi"}, []string{"nyc"}, 2, 1000)
		for _, request := range [][]byte{first, second} {
			var change Change
			if json.Unmarshal(request, &change) != nil {
				continue
			}
			next, what, err := change.Apply(c)
			if err != nil {
				continue
			}
			if c, err = c.WithLayout(next.EncodeLayout()); err != nil {
				t.Fatalf("%s: %v", what, err)
			}
		}
	})
}
