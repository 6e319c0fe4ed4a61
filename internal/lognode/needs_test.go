package lognode

import (
	"fmt"
	"hash/crc32"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/api/logapi"
	"holdout/internal/cluster"
	"holdout/internal/cluster/planner"
	"holdout/internal/gateway"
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
			if changed, err = log.requests.ChangeLayout(r.t.Context(), change); err != nil || changed.Layout != nil {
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
	own := crc32.ChecksumIEEE([]byte(p))
	host := fmt.Sprintf("127.1.%d.%d", byte(own>>8), byte(own))
	change := planner.Change{Readdress: p, Addresses: []string{host + ":1", host + ":2"}}
	if p.Role() == cluster.RoleGateway {
		change.Addresses = append(change.Addresses, host+":3")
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
		if err := leader.requests.Drain(t.Context(), r.cluster.HostOf("ash")); err == nil || !strings.Contains(err.Error(), "nearly full") {
			t.Fatalf("draining ash: %v", err)
		}
		r.expectChange(planner.Change{Retire: "ash"}, "nearly full")
		r.expectChange(readdress("ash/store-0"), "nearly full")
		if err := leader.requests.Drain(t.Context(), r.cluster.HostOf("chi")); err != nil {
			t.Fatalf("draining chi: %v", err)
		}
	})
}

func TestASecondMoveDoesNotCountOnTheProcessThatTheFirstStops(t *testing.T) {
	for _, moves := range [][2]cluster.Process{
		{"chi/log", "ash/store-0"}, {"ash/log", "chi/store-0"}, // in one of these, another leader decides on the second
		{"chi/store-0", "ash/store-0"}, {"ash/store-0", "chi/store-0"},
		{"nyc/witness", "ash/log"},
	} {
		t.Run(fmt.Sprint(moves), simtest.Subtest(func(t *testing.T) {
			r := newRig(t, 1<<30, "ash", "chi")
			r.startWithGateway()
			r.awaitCanLose(1)
			r.move(moves[0])
			r.expectChange(readdress(moves[1]), "would stop")
		}))
	}
}

// move readdresses a process, and stops it once every log has that layout.
func (r *rig) move(p cluster.Process) {
	r.t.Helper()
	r.expectChange(readdress(p), "")
	for _, log := range r.logs {
		r.await("the layout has spread", func() bool { return log.layout.Current().Endpoint(p).Peer == readdress(p).Addresses[0] })
	}
	r.stop(p)
}

func TestOnlyWhatReliesOnAMovedStoreWaitsOrIsRefused(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := newRig(t, 1<<30, "ash", "chi")
		r.startWithGateway()
		leader := r.awaitCanLose(1)
		other := map[string]string{"ash": "chi", "chi": "ash"}[leader.site]
		r.move(cluster.StoreAt(other, 0))
		if status := leader.Status(); status.CanLose() != 0 {
			t.Errorf("status still counts on the moved store: the downfall is %v", status.Downfall)
		}
		if changed, err := leader.requests.ChangeLayout(t.Context(), readdress(cluster.StoreAt(other, 1))); changed.Layout == nil {
			t.Errorf("a harmless second move gets %+v, %v", changed, err)
		}
		if changed, err := leader.requests.ChangeLayout(t.Context(), planner.Change{Retire: leader.site}); changed.NotNow == "" {
			t.Errorf("retiring the only whole site does not wait: %v", err)
		}
		if err := leader.requests.Drain(t.Context(), r.cluster.HostOf(leader.site)); err == nil || !strings.Contains(err.Error(), "whole copy") {
			t.Errorf("draining the only whole site: %v", err)
		}
	})
}

func TestAPartyToADisputeIsNotReaddressed(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := newRigWith(t, func(c *cluster.Cluster) {
			ruling := cluster.Ruling{Disputed: true, Suspects: []cluster.Process{"ash/store-0", "chi/store-0", "dal/store-0"}}
			c.SetRuling(slices.Collect(c.PartitionsOf("ash/store-0").All())[0], ruling)
		}, "ash", "chi", "dal")
		r.startWithGateway()
		r.stop("dal/store-0") // while a party is away, no scrub settles the dispute
		r.awaitCanLose(1)
		r.expectChange(readdress("chi/store-0"), "may be the right one")
		r.expectChange(readdress("chi/store-1"), "")
		r.expectChange(readdress("dal/store-0"), "") // a dead machine's disk must be able to move
	})
}

// Without a gateway, the last entry point that lives may retire. Its witness stays until the last site can do without it.
func TestRetiringTheLastLiveWitnessLeavesAQuorum(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := newRig(t, 1<<30, "ash")
		r.startWithGateway()
		leader := r.awaitCanLose(0)
		at := func(host string) cluster.Endpoint { return cluster.Endpoint{Peer: host + ":1", Admin: host + ":2"} }
		den := &cluster.Entry{Name: "den", Gateways: []cluster.Gateway{{Endpoint: at("127.0.0.4"), Client: "127.0.0.4:3"}}, Witness: at("127.0.0.5")}
		r.expectChange(planner.Change{AddEntry: den}, "")
		r.stop("nyc/gateway")
		r.await("no gateway is in touch", func() bool { return len(leader.requests.InService().Gateways) == 0 })
		r.expectChange(planner.Change{Retire: "nyc"}, "")
		r.await("nyc has left", func() bool { return !leader.layout.Current().Has("nyc/witness") })
		r.stop("nyc/witness")
		r.awaitLeaderWhose("the panel is ash", func(s logapi.Status) bool { return strings.Join(s.Panel, " ") == "ash" })
	})
}

func TestADrainedLogIsNotReaddressedWhileItsStoresHaveTheOnlyCopy(t *testing.T) {
	for lost, refusal := range map[cluster.Process]string{"ash/store-0": "current copy of 128 partitions", "chi/store-0": ""} {
		t.Run(string(lost), simtest.Subtest(func(t *testing.T) {
			r := newRig(t, 1<<30, "ash", "chi")
			r.startWithGateway()
			if err := r.awaitCanLose(1).requests.Drain(t.Context(), r.cluster.HostOf("chi")); err != nil {
				t.Fatal(err)
			}
			r.awaitLeaderWhose("only ash votes", func(s logapi.Status) bool { return slices.Equal(s.Voters, []string{"ash"}) })
			r.stop(lost)
			r.awaitLeaderWhose("the store is missed", func(s logapi.Status) bool { return !s.Store(lost).InTouch })
			r.expectChange(readdress("chi/log"), refusal)
		}))
	}
}
