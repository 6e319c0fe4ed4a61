package safestop

import (
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"holdout/internal/api/gatewayapi"
	"holdout/internal/api/logapi"
	"holdout/internal/api/storeapi"
	"holdout/internal/api/witnessapi"
	"holdout/internal/cluster"
	"holdout/internal/cluster/planner"
	"holdout/internal/lab/simtest"
	"holdout/internal/net/adminrpc"
	"holdout/internal/operator/reshape"
	"holdout/internal/voting/policy"
	"holdout/internal/voting/protocol"
	"holdout/internal/voting/quorum"
)

// settled is a cluster of three sites in which all is well, but that only the first so many vote.
func settled(voters int) (scene, *logapi.Status) {
	c := cluster.Loopback([]string{"ash", "chi", "dal"}, []string{"nyc", "den", "lax"}, 2, 1)
	s := scene{cluster: c, leader: "ash/log", current: 50, said: map[cluster.Process]any{}, stocks: map[cluster.Process]storeapi.Stock{}}
	for _, p := range c.Processes() {
		switch p.Role() {
		case cluster.RoleLog:
			s.said[p] = &logapi.Status{}
		case cluster.RoleStore:
			s.said[p], s.stocks[p] = &storeapi.Status{Serving: true}, storeapi.Stock{Applied: 50, Partitions: c.PartitionsOf(p)}
		case cluster.RoleGateway:
			s.said[p] = &gatewayapi.Status{Writable: true}
		default:
			s.said[p] = &witnessapi.Status{}
		}
	}
	lead := s.said[s.leader].(*logapi.Status)
	lead.Writable, lead.Voters, lead.Panel = true, c.Places()[:voters], c.Places()[3:]
	var sites quorum.HostSet
	lead.Outlook.Copies = map[quorum.Host]cluster.PartitionSet{}
	for _, site := range c.Sites[:voters] {
		sites |= quorum.Hosts(site.Host)
		lead.Outlook.Copies[site.Host] = cluster.AllPartitions()
	}
	lead.Outlook.Voting = policy.Sound(sites, c.Voting().Witnesses)
	return s, lead
}

func TestEachReasonToWait(t *testing.T) {
	type change func(scene, *logapi.Status)
	behind := func(s scene, _ *logapi.Status) {
		s.stocks["chi/store-0"] = storeapi.Stock{Applied: 49, Partitions: s.stocks["chi/store-0"].Partitions}
	}
	// The panel is ash and two witnesses, of which chi reaches only one.
	cutOff := func(s scene, l *logapi.Status) {
		chi, den := s.cluster.HostOf("chi"), s.cluster.HostOf("den")
		l.Outlook.Voting = policy.Sound(l.Outlook.Voting.Voters.Sites, quorum.Hosts(den, s.cluster.HostOf("nyc")))
		reach := l.Outlook.Voting.Reach[chi]
		reach.Hears, reach.Gateways = reach.Hears&^quorum.Hosts(den), reach.Gateways&^quorum.Hosts(den)
		reach.Links = slices.DeleteFunc(reach.Links, func(l protocol.Link) bool { return l.To == den })
		l.Outlook.Voting.Reach[chi] = reach
	}
	// The last site reaches two of its three witnesses.
	shortPanel := func(s scene, l *logapi.Status) { l.Outlook.Voting.Fit &^= quorum.Hosts(s.cluster.HostOf("lax")) }
	full := func(s scene, l *logapi.Status) {
		l.Sites = map[string]logapi.SiteStatus{}
		for _, site := range s.cluster.Sites {
			l.Sites[site.Name] = logapi.SiteStatus{Stores: map[cluster.Process]logapi.StoreStatus{}}
			for _, store := range s.cluster.Stores(site.Name) {
				l.Sites[site.Name].Stores[store] = logapi.StoreStatus{InTouch: true, ShortOfSpace: store == "chi/store-0"}
			}
		}
	}
	behindBesideFull := func(s scene, l *logapi.Status) {
		full(s, l)
		s.stocks["ash/store-0"] = storeapi.Stock{Applied: 49, Partitions: s.stocks["ash/store-0"].Partitions}
	}
	for _, c := range []struct {
		voters        int
		stop, ignored string
		change        change
		want          string // empty if it is safe
	}{
		{3, "ash/log", "", nil, ""},
		{3, "nyc/witness", "", nil, ""},
		{3, "chi/log", "", func(s scene, _ *logapi.Status) { delete(s.said, "chi/log") }, ""},
		{3, "ash/log", "", func(s scene, _ *logapi.Status) { delete(s.said, "chi/log") }, "chi/log does not answer"},
		{3, "ash/log", "", func(s scene, _ *logapi.Status) { s.said["chi/log"].(*logapi.Status).Voting.Suspect = true }, "chi/log has restarted"},
		{3, "ash/log", "", func(s scene, _ *logapi.Status) { s.said["den/witness"].(*witnessapi.Status).Voting.Suspect = true }, "den/witness has restarted"},
		{3, "ash/log", "", func(_ scene, l *logapi.Status) { l.Panel = l.Panel[:1] }, "not in the panel"},
		{3, "ash/log", "", func(_ scene, l *logapi.Status) { l.Voting.Unsettled = "the membership is changing" }, "changing"},
		{3, "chi/log", "", func(_ scene, l *logapi.Status) { l.Writable = false }, "no leader"},
		{3, "ash/store-0", "", behind, "chi/store-0 is catching up"},
		{2, "ash/log", "", nil, "dal/log does not vote yet"},
		{2, "ash/log", "dal", nil, ""},
		{2, "ash/log", "", func(s scene, l *logapi.Status) { l.Voting.Members.Drained = quorum.Hosts(s.cluster.HostOf("dal")) }, ""},
		{2, "ash/store-0", "dal chi/store-0", behind, "128 partitions"},
		{2, "ash/store-1", "dal chi/store-0", behind, ""},
		{2, "ash/log", "dal chi/store-0", behind, "128 partitions"}, // though dal, which has no vote, has them
		{2, "chi/log", "dal chi/store-0", behind, ""},
		{2, "ash/store-0", "dal", full, "nearly full"},
		{2, "ash/store-0", "dal", behindBesideFull, "nearly full"},
		{2, "ash/log", "dal", full, "nearly full"},
		{2, "ash/store-1", "dal", full, ""},
		{2, "chi/store-0", "dal", full, ""},
		{3, "ash/store-0", "", full, ""},
		{2, "ash/log", "dal lax", cutOff, "reach no quorum"},
		{2, "chi/log", "dal lax", cutOff, ""},
		{2, "nyc/witness", "dal lax", cutOff, ""},
		{1, "nyc/witness", "chi dal", nil, ""},
		{1, "nyc/witness", "chi dal lax", shortPanel, "reach no quorum"},
		{1, "ash/log", "chi dal", nil, "writes would stop"},
		{1, "ash/store-0", "chi dal", nil, "writes would stop"},
		{1, "nyc/gateway", "chi dal", nil, ""},
	} {
		s, lead := settled(c.voters)
		if c.change != nil {
			c.change(s, lead)
		}
		err := s.mayStop(cluster.Process(c.stop), strings.Fields(c.ignored))
		if (err == nil) != (c.want == "") || err != nil && !strings.Contains(err.Error(), c.want) {
			t.Errorf("stopping %s at %d voters, ignoring %q: got %v, want %q", c.stop, c.voters, c.ignored, err, c.want)
		}
	}
}

// Here ash hands over to chi just after it was found to lead.
func TestCheckFollowsTheLead(t *testing.T) { simtest.Run(t, testCheckFollowsTheLead) }

func testCheckFollowsTheLead(t *testing.T) {
	s, lead := settled(3)
	lead.Voting.Leading = true
	var askedAsh atomic.Int32
	env := simtest.NewEnv(t)
	for _, site := range s.cluster.Sites {
		mux := http.NewServeMux()
		mux.HandleFunc("/status", func(w http.ResponseWriter, _ *http.Request) {
			if site.Name == "ash" && askedAsh.Add(1) == 1 || site.Name == "chi" && askedAsh.Load() > 1 {
				adminrpc.WriteJSON(w, lead)
			} else {
				adminrpc.WriteJSON(w, logapi.Status{})
			}
		})
		env.ServeAdmin(t, s.cluster, cluster.LogAt(site.Name), mux)
	}
	err := Check(t.Context(), env.AdminClient(s.cluster), "den/gateway", nil)
	if err == nil || !strings.Contains(err.Error(), "lax/gateway does not answer") {
		t.Errorf("got %v, want the reasons that hold under the new leader", err)
	}
}

func TestAnIgnoredWitnessThatTheLeaderHasNotMissedYetIsNoSpare(t *testing.T) {
	s, _ := settled(1)
	delete(s.said, "den/witness")
	if err := s.mayStop("nyc/witness", []string{"chi", "dal", "den"}); err == nil || !strings.Contains(err.Error(), "no quorum") {
		t.Errorf("stopping the second of the last site's three witnesses: %v", err)
	}
}

func TestAGatewayWhoseClockHasStoppedIsNoSpare(t *testing.T) {
	s, _ := settled(3)
	for _, p := range []cluster.Process{"den/gateway", "lax/gateway"} {
		s.said[p] = &gatewayapi.Status{Writable: true, ClockStill: true}
	}
	if err := s.mayStop("nyc/gateway", nil); err == nil || !strings.Contains(err.Error(), "no other gateway") {
		t.Errorf("stopping the only gateway whose clock runs: %v", err)
	}
}

func TestAGatewayThatIsLeavingIsNoSpare(t *testing.T) {
	s, lead := settled(3)
	s.cluster.Entries[1].Retiring, s.cluster.Entries[2].Gateways[0].Leaving = true, true
	if err := s.inService(lead).Needs("nyc/gateway", logapi.MakingWay); err == nil {
		t.Error("the only gateway that stays may stop")
	}
}

func TestAWaitCoversAProcessThatWasAddedMeanwhile(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, lead := settled(3)
		grown, _, err := planner.Change{Site: "chi", AddStores: []cluster.Endpoint{{Peer: "127.0.0.2:1", Admin: "127.0.0.2:2"}}}.Apply(s.cluster)
		if err != nil {
			t.Fatal(err)
		}
		lead.Voting.Leading, lead.Layout = true, grown.Version
		env, mux := simtest.NewEnv(t), http.NewServeMux()
		reshape.HandleLayout(mux, cluster.NewLive(grown))
		mux.HandleFunc("/status", func(w http.ResponseWriter, _ *http.Request) { adminrpc.WriteJSON(w, lead) })
		env.ServeAdmin(t, grown, s.leader, mux)
		if err := Check(t.Context(), env.AdminClient(s.cluster), "den/gateway", nil); err == nil || !strings.Contains(err.Error(), "chi/store-2 does not answer") {
			t.Errorf("it does not wait for the new store: %v", err)
		}
	})
}
