package admin

import (
	"testing"

	"holdout/internal/api/gatewayapi"
	"holdout/internal/api/logapi"
	"holdout/internal/cluster"
)

// A gateway finds that it is writable first, and its leader's name afterwards. It can lose the leader in between.
func TestAGatewayThatHasJustLostItsLeaderWaitsForNoEmptyName(t *testing.T) {
	a := answers{gateways: map[cluster.Process]*gatewayapi.Status{"nyc/gateway": {Writable: true}}}
	if got := a.gateway("nyc/gateway", cluster.Gateway{}, new(logapi.Status)).Problem; got != "waits for a leader that takes writes" {
		t.Errorf("the gateway %s", got)
	}
}
