package lognode

import (
	"errors"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/api/logapi"
	"holdout/internal/cluster"
	"holdout/internal/cluster/planner"
	"holdout/internal/gateway"
	"holdout/internal/lab/known"
	"holdout/internal/lab/simtest"
)

// startWithGateway starts every process, with a real gateway in the place of the test's: the outlook counts only on one that answers probes.
func (r *rig) startWithGateway() {
	r.gateway.Close()
	r.start(r.cluster.Processes()...)
	r.run("nyc/gateway", must(gateway.Open(r.config("nyc/gateway"))).Run)
}

func (r *rig) awaitLeaderWhose(what string, holds func(logapi.Status) bool) (leader *Server) {
	r.t.Helper()
	r.await(what, func() bool {
		for _, leader = range r.logs {
			if status := leader.Status(); status.Writable && status.Voting.Unsettled == "" && holds(status) {
				return true
			}
		}
		return false
	})
	return leader
}

func (r *rig) awaitCanLose(sites int) *Server {
	r.t.Helper()
	return r.awaitLeaderWhose("the leader can lose just so many sites", func(s logapi.Status) bool { return len(s.Downfall) == sites+1 })
}

// expectChange wants a refusal with these words, or the change made if there are none.
func (r *rig) expectChange(change planner.Change, refusal string) {
	r.t.Helper()
	var err error
	r.await("the leader has decided", func() bool {
		for _, log := range r.logs {
			var changed logapi.Changed
			if changed, err = log.changeLayout(r.t.Context(), change); err != nil || changed.Layout != nil {
				return true
			}
		}
		return false
	})
	if (err == nil) != (refusal == "") || err != nil && !strings.Contains(err.Error(), refusal) {
		r.t.Fatalf("got %v, want %q", err, refusal)
	}
}

func readdress(p cluster.Process) planner.Change {
	change := planner.Change{Readdress: p, Addresses: []string{"127.0.0.2:1", "127.0.0.2:2"}}
	if p.Role() == cluster.RoleGateway {
		change.Addresses = append(change.Addresses, "127.0.0.2:3")
	}
	return change
}

func TestNothingThatTheLastSiteNeedsIsReaddressed(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := newRig(t, 1<<30, "ash")
		r.startWithGateway()
		r.awaitCanLose(0)
		r.expectChange(readdress("ash/store-0"), "current copy of 128 partitions")
		r.expectChange(readdress("nyc/witness"), "no quorum without nyc/witness")
	})
}

func TestALogThatTheQuorumNeedsIsNotReaddressed(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := newRig(t, 1<<30, "ash", "chi")
		r.startWithGateway()
		r.awaitCanLose(1)
		r.stop("nyc/witness")
		r.awaitLeaderWhose("the panel is ash", func(s logapi.Status) bool { return strings.Join(s.Panel, " ") == "ash" })
		r.expectChange(readdress("ash/log"), "no quorum without ash")
		r.expectChange(readdress("nyc/witness"), "")
	})
}

func TestTheLastLiveGatewayStaysInTheLayout(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := newRig(t, 1<<30, "ash")
		r.startWithGateway()
		r.awaitCanLose(0)
		at := func(host string) cluster.Endpoint { return cluster.Endpoint{Peer: host + ":1", Admin: host + ":2"} }
		neverStarted := func(host string) []cluster.Gateway {
			return []cluster.Gateway{{Endpoint: at(host), Client: host + ":3"}}
		}
		r.expectChange(planner.Change{Entry: "nyc", AddGateways: neverStarted("127.0.0.3")}, "")
		r.expectChange(planner.Change{AddEntry: &cluster.Entry{Name: "den", Gateways: neverStarted("127.0.0.4"), Witness: at("127.0.0.5")}}, "")

		r.expectChange(planner.Change{Entry: "nyc", RemoveGateways: []cluster.Process{"nyc/gateway"}}, "no other gateway")
		r.expectChange(planner.Change{Retire: "nyc"}, "no other gateway")
		r.expectChange(readdress("nyc/gateway"), "no other gateway")

		r.expectChange(readdress("den/gateway"), "")
		r.expectChange(planner.Change{Entry: "nyc", RemoveGateways: []cluster.Process{"nyc/gateway-1"}}, "")
		r.expectChange(planner.Change{Retire: "den"}, "")
	})
}

func TestACopyWithoutRoomIsNoSpare(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := newRig(t, 1<<20, "ash", "chi")
		chi := &crowdedDisk{FS: vfs.Default}
		r.disks = map[cluster.Process]vfs.FS{"chi/store-0": chi}
		r.startWithGateway()
		r.awaitCanLose(1)

		chi.full.Store(true)
		leader := r.awaitCanLose(0)
		if err := leader.drain(r.cluster.HostOf("ash")); err == nil || !strings.Contains(err.Error(), "nearly full") {
			t.Fatalf("draining ash: %v", err)
		}
		r.expectChange(planner.Change{Retire: "ash"}, "nearly full")
		r.expectChange(readdress("ash/store-0"), "nearly full")
		if err := leader.drain(r.cluster.HostOf("chi")); err != nil {
			t.Fatalf("draining chi: %v", err)
		}
	})
}

func TestASecondMoveDoesNotCountOnTheProcessThatTheFirstStops(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := newRig(t, 1<<30, "ash", "chi")
		r.startWithGateway()
		leader := r.awaitCanLose(1)
		layout, seen := leader.layout.Current(), errors.New("both moves are allowed")
		for _, change := range []planner.Change{readdress("chi/log"), {Readdress: "ash/store-0", Addresses: []string{"127.0.0.3:1", "127.0.0.3:2"}}} {
			next, _, err := change.Apply(layout)
			if err != nil {
				t.Fatal(err)
			}
			if layout = next; leader.refuseIfNeeded(change, next) != nil {
				seen = nil
			}
		}
		known.Bug(t, "two-readdresses-stop-writes", "both moves are allowed", seen)
	})
}
