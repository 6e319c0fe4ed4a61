package planner

import (
	"strings"
	"testing"

	"holdout/internal/cluster"
)

func TestARunningClusterGainsRegionsATwinAndALoneWitness(t *testing.T) {
	c := cluster.Loopback([]string{"a", "b"}, []string{"x"}, 1, 1000)
	at := func(port string) cluster.Endpoint { return cluster.Endpoint{Peer: "p:" + port, Admin: "q:" + port} }
	label := Change{Regions: map[string]string{"a": "east", "x": "east"}}
	twin := Change{AddSite: &cluster.Site{Name: "a2", Region: "east", Log: at("1"), Stores: []cluster.Store{{Endpoint: at("2")}}}}
	witness := Change{AddEntry: &cluster.Entry{Name: "y", Witness: at("3")}}

	for _, step := range []struct {
		Change
		want string // in what it does, or in why it is refused
	}{
		{label, "a is in the region east; x is in the region east"},
		{label, "would change nothing"},
		{twin, "as the twin of a in east"},
		{Change{Regions: map[string]string{"b": "east"}}, "would have 3 sites"},
		{Change{Regions: map[string]string{"z": "east"}}, `no place "z"`},
		{witness, "adding the entry point y"},
		{Change{Retire: "x"}, "last entry point with a gateway"},
		{Change{Entry: "x", RemoveGateways: []cluster.Process{"x/gateway"}}, "would have no gateway"},
		{Change{Regions: map[string]string{"a2": ""}}, "a2 is in no region"},
	} {
		next, what, err := step.Apply(c)
		if err != nil {
			next, what = c, err.Error()
		}
		if c = next; !strings.Contains(what, step.want) {
			t.Errorf("%+v gave %q, want %q", step.Change, what, step.want)
		}
	}
}
