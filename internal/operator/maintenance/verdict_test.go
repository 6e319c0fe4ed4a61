package maintenance

import (
	"strings"
	"testing"

	"holdout/internal/cluster"
	"holdout/internal/lognode"
	"holdout/internal/voting"
)

// Every gateway in the survivor's layout answers. But the lost voters are a quorum, and may have added another.
func TestTheFenceIsNotOverstated(t *testing.T) {
	c := cluster.Loopback([]string{"ash", "chi", "sea"}, []string{"nyc"}, 1, 1)
	r := &Recovery{founder: "sea/log", survivors: &survivors{
		layout: c, up: map[cluster.Process]*cluster.Cluster{"sea/log": c, "nyc/gateway": c},
		logs: map[cluster.Process]lognode.Remains{"sea/log": {Bulletin: voting.Bulletin{Voters: voting.Half{Sites: c.Voting().Sites}}}},
	}}
	if text := r.Warning(); strings.Contains(text, "no client") || !strings.Contains(text, "Make sure that they are off") {
		t.Errorf("with no word of another entry point, it says:\n%s", text)
	}
	r.hearsay = map[cluster.Process]hearsay{"nyc/gateway": {Gateways: []cluster.Process{"nyc/gateway", "bos/gateway"}}}
	if text := r.Warning(); !strings.Contains(text, "through the gateway at bos until") {
		t.Errorf("though nyc has heard of bos, it says:\n%s", text)
	}
	r.hearsay = map[cluster.Process]hearsay{"nyc/gateway": {Gateways: []cluster.Process{"nyc/gateway", "nyc/gateway-1"}}}
	if text := r.Warning(); !strings.Contains(text, "through the gateway at nyc until") {
		t.Errorf("though nyc has a second gateway that does not answer, it says:\n%s", text)
	}
}
