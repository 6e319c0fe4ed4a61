package lognode

import (
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/fairshare"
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

func TestTheLeaderIsSharedAmongTheGatewaysThatRun(t *testing.T) {
	var a audience
	for i, gateway := range []cluster.Process{"nyc/gateway", "den/gateway", "lax/gateway"} {
		claim := fairshare.Claim{Bytes: uint64(1000 - 200*i), Delay: time.Second, Wanting: true}
		a.observe(time.Duration(i), gateway, &wire.Hello{Claim: claim})
	}
	if got := a.share(2); got.Rate != 800 {
		t.Errorf("it is %+v", got)
	}
	if got := a.share(operator.GatewaySilence); got.Rate != 700 {
		t.Errorf("once the first has gone silent, it is %+v", got)
	}
}
