package lognode

import (
	"testing"

	"holdout/internal/cluster"
	"holdout/internal/lognode/operator"
	"holdout/internal/wire"
)

func TestAGatewayIsToldOfTheCallersAtTheOthers(t *testing.T) {
	var a audience
	a.observe(0, "nyc/gateway", &wire.Hello{Callers: 7})
	a.observe(0, "den/gateway", &wire.Hello{Callers: 8})
	a.observe(0, "lax/gateway", &wire.Hello{})
	for asker, want := range map[cluster.Process]wire.Callers{"nyc/gateway": 8, "den/gateway": 7, "lax/gateway": wire.SeveralCallers} {
		if got := a.callersBeside(0, asker); got != want {
			t.Errorf("%s is told %d, want %d", asker, got, want)
		}
	}
	if got := a.callersBeside(operator.GatewaySilence, "lax/gateway"); got != wire.NoCallers {
		t.Errorf("gateways that have gone silent have the callers %d", got)
	}
}

func TestGatewaysAreToldOfTheLargestWindowOfThoseThatRun(t *testing.T) {
	var a audience
	small, large := wire.Window{Bytes: 1 << 10, Delay: 2}, wire.Window{Bytes: 1 << 20, Delay: 1}
	a.observe(0, "nyc/gateway", &wire.Hello{Window: large})
	a.observe(1, "den/gateway", &wire.Hello{Window: small})
	if got := a.largestWindow(1); got != large {
		t.Errorf("it is %v", got)
	}
	if got := a.largestWindow(operator.GatewaySilence); got != small {
		t.Errorf("once the first has gone silent, it is %v", got)
	}
}
