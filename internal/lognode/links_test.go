package lognode

import (
	"maps"
	"testing"

	"holdout/internal/cluster"
	"holdout/internal/net/bandwidth"
	"holdout/internal/voting/protocol"
	"holdout/internal/voting/quorum"
)

func TestReadingsAreSummedUpByPlace(t *testing.T) {
	c := cluster.Loopback([]string{"ash", "chi", "dal"}, []string{"nyc", "den"}, 1, 1000)
	chi, nyc, den := c.HostOf("chi"), c.HostOf("nyc"), c.HostOf("den")
	readings := map[cluster.Process]bandwidth.Reading{
		"chi/log": {Out: 500_000}, "dal/log": {},
		"nyc/gateway": {Out: 10, In: 20}, "nyc/gateway-1": {In: 30}, "den/gateway": {},
	}
	s := linkStateOf(c, readings, 1e6)
	if want := map[quorum.Host]protocol.Capacity{chi: {Out: 500_000}, nyc: {In: 50}}; !maps.Equal(s.Capacity, want) || s.Gateways != quorum.Hosts(nyc, den) || s.strained {
		t.Errorf("got %+v", s)
	}
	readings["dal/log"] = bandwidth.Reading{Out: 900_000}
	if !linkStateOf(c, readings, 1e6).strained {
		t.Error("the link to every site is too thin, and that goes unnoticed")
	}
}

func TestAPlaceIsUnprovenUntilOneOfItsLinksIsProven(t *testing.T) {
	c := cluster.Loopback([]string{"ash", "chi", "dal"}, []string{"nyc", "den", "lax"}, 1, 1000)
	chi, nyc, den := c.HostOf("chi"), c.HostOf("nyc"), c.HostOf("den")
	readings := map[cluster.Process]bandwidth.Reading{"chi/log": {}, "dal/log": {Proven: true}, "nyc/gateway": {}, "nyc/gateway-1": {Proven: true}}
	if got := unproven(c, readings, quorum.Hosts(nyc, den)); got != quorum.Hosts(chi, den) {
		t.Errorf("got %v", got)
	}
}
