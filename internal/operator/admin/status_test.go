package admin

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"holdout/internal/api/gatewayapi"
	"holdout/internal/api/logapi"
	"holdout/internal/api/storeapi"
	"holdout/internal/cluster"
	"holdout/internal/lab/simtest"
	"holdout/internal/logpos"
	"holdout/internal/voting"
	"holdout/internal/voting/protocol"
	"holdout/internal/voting/quorum"
	"holdout/internal/wire"
)

// scene is a cluster of sites a, b and c and entry point x, whose processes say
// what the test tells them to. The rest are down.
type scene struct {
	t   *testing.T
	env *simtest.Env
	*cluster.Cluster
}

func newScene(t *testing.T) scene {
	env := simtest.NewEnv(t)
	return scene{t, env, cluster.Loopback([]string{"a", "b", "c"}, []string{"x"}, 1, env.FirstPort)}
}

func (s scene) says(p cluster.Process, status any) {
	cfg := s.env.Config(s.Cluster, p)
	stop, err := Serve(cfg, StatusView(cfg, func() any { return status }), func(*http.ServeMux) {})
	if err != nil {
		s.t.Fatal(err)
	}
	s.t.Cleanup(stop)
}

func (s scene) logSays(log logapi.Status) { s.says(cluster.LogAt(log.Site), log) }

func (s scene) expect(headline, leader string, voters []string, states ...SiteState) Status {
	s.t.Helper()
	status := Collect(s.t.Context(), s.env.AdminClient(s.Cluster))
	got := []SiteState{status.Sites["a"].State, status.Sites["b"].State, status.Sites["c"].State}
	if !strings.HasPrefix(status.String(), headline) || status.Leader != leader || !slices.Equal(status.Voters, voters) || !slices.Equal(got, states) {
		s.t.Errorf("want %q, leader %q, voters %v, states %v; got:\n%v", headline, leader, voters, states, status)
	}
	return status
}

var (
	everybody = []string{"a", "b", "c"}
	// deposed is a leader that has been cut off, and knows of nothing since.
	deposed = logapi.Status{Site: "a", Voters: everybody, Refusal: "its lease ran out", Voting: voting.Status{Term: 2, Leading: true}}
	// lastSite has dropped the others, and hears c again.
	lastSite = logapi.Status{
		Site: "b", Voters: []string{"b"}, Writable: true, Writes: 100, Downfall: []string{"b"},
		Voting: voting.Status{Term: 3, Leading: true, Changes: 2},
		Sites:  map[string]logapi.SiteStatus{"a": {LagWrites: 70}, "c": {InTouch: true, LagWrites: 60}},
	}
)

func TestTheLeaderUnderItsLeaseIsBelieved(t *testing.T) {
	simtest.Run(t, testTheLeaderUnderItsLeaseIsBelieved)
}

func testTheLeaderUnderItsLeaseIsBelieved(t *testing.T) {
	s := newScene(t)
	s.logSays(deposed)
	s.logSays(lastSite)
	s.logSays(logapi.Status{
		Site: "c", Voters: everybody, Voting: voting.Status{Term: 9},
		Sites: map[string]logapi.SiteStatus{"c": {Whole: true, Writes: 95}},
	})
	s.says("x/gateway", gatewayapi.Status{Writable: true, Leader: "b"})
	status := s.expect("DEGRADED: writable, 1 of 3 sites voting, losing b stops writes", "b", []string{"b"}, Down, Voting, CatchingUp)
	if a, c := status.Sites["a"].LagWrites, status.Sites["c"].LagWrites; a != 70 || c != 5 {
		t.Errorf("a lags %d and c %d; want the leader's 70, and 5 by c's own word", a, c)
	}
}

func TestARefusalNamesTheVotersDamage(t *testing.T) { simtest.Run(t, testARefusalNamesTheVotersDamage) }

func testARefusalNamesTheVotersDamage(t *testing.T) {
	s := newScene(t)
	s.logSays(logapi.Status{Site: "a", Voters: everybody, Refusal: "no leader"})
	s.logSays(logapi.Status{Site: "b", Damage: "its log was damaged"})
	s.says("c/store-0", storeapi.Status{Problem: "its data is damaged"})
	s.expect("NOT WRITABLE: no leader; b/log: its log was damaged; c/store-0: its data is damaged", "", everybody, Voting, Voting, Down)
}

func TestALastSiteThatRunsButHasLostSomethingIsToldWhatToDo(t *testing.T) {
	for want, lose := range map[string]func(*logapi.Status, *storeapi.Status){
		"The log of b is on an old disk, or has lost its end": func(l *logapi.Status, _ *storeapi.Status) { l.Refusal = "that takes `holdout recover`" },
		"The last voter, b, runs with an empty log":           func(l *logapi.Status, _ *storeapi.Status) { l.Voting.Members.Sites = 0 },
		"No store that answers can supply b/store-0":          func(_ *logapi.Status, s *storeapi.Status) { s.HeldUp = "no other site can supply it" },
		"A forced recovery has shut the old voters out": func(l *logapi.Status, _ *storeapi.Status) {
			l.Refusal = logapi.MissedRecovery + "; run `holdout recover`"
		},
		"All that is needed runs": func(*logapi.Status, *storeapi.Status) {},
	} {
		t.Run(want, simtest.Subtest(func(t *testing.T) {
			s, log, own := newScene(t), logapi.Status{Site: "b", Voters: []string{"b"}}, storeapi.Status{}
			log.Voting.Members.Sites = 1
			lose(&log, &own)
			s.logSays(log)
			s.says("b/store-0", own)
			if remedy := s.expect("NOT WRITABLE", "", log.Voters, Down, Voting, Down).Remedy; !strings.HasPrefix(remedy, want) {
				t.Errorf("the remedy is: %s", remedy)
			}
		}))
	}
}

// The gateways that an interrupted recovery had fenced have died. To recover again could lose writes, and to abandon it loses none.
func TestTheRemedyForARecoveryThatMayNeverHaveBegunNamesAbandoning(t *testing.T) {
	simtest.Run(t, testTheRemedyForARecoveryThatMayNeverHaveBegunNamesAbandoning)
}

func testTheRemedyForARecoveryThatMayNeverHaveBegunNamesAbandoning(t *testing.T) {
	s, log := newScene(t), logapi.Status{Site: "b", Voters: []string{"b"}, Refusal: logapi.MissedRecovery}
	s.logSays(log)
	if remedy := s.expect("NOT WRITABLE", "", log.Voters, Down, Voting, Down).Remedy; !strings.Contains(remedy, "--abandon") {
		t.Errorf("the remedy is: %s", remedy)
	}
}

func TestALeaderWithoutAGatewayIsNotWritable(t *testing.T) {
	simtest.Run(t, testALeaderWithoutAGatewayIsNotWritable)
}

func testALeaderWithoutAGatewayIsNotWritable(t *testing.T) {
	s := newScene(t)
	s.logSays(lastSite)
	s.expect("NOT WRITABLE: no gateway answers", "b", []string{"b"}, Down, Voting, Down)
	s.says("x/gateway", gatewayapi.Status{Writable: true, Leader: "a"})
	s.expect("NOT WRITABLE: no gateway is in touch with the leader, b", "b", []string{"b"}, Down, Voting, Down)
}

func TestARefusalIsPassedOn(t *testing.T) { simtest.Run(t, testARefusalIsPassedOn) }

func testARefusalIsPassedOn(t *testing.T) {
	s := newScene(t)
	s.logSays(deposed)
	s.says("x/gateway", gatewayapi.Status{Writable: true, Leader: "a"})
	s.expect("NOT WRITABLE: a leads, but refuses writes: its lease ran out", "a", everybody, Voting, Down, Down)
	s.logSays(logapi.Status{Site: "b", Voters: everybody, Refusal: "an election is under way", Voting: voting.Status{Term: 3}})
	s.expect("NOT WRITABLE: an election is under way", "", everybody, Voting, Voting, Down)
}

func TestGatewaysRecallASetThatNoLogKnows(t *testing.T) {
	simtest.Run(t, testGatewaysRecallASetThatNoLogKnows)
}

func testGatewaysRecallASetThatNoLogKnows(t *testing.T) {
	s := newScene(t)
	s.logSays(deposed)
	s.says("x/gateway", gatewayapi.Status{Roster: wire.Roster{Voters: quorum.Hosts(s.HostOf("b")), Changes: 2}})
	status := s.expect("NOT WRITABLE: no site that answers is known to be current", "", []string{"b"}, CatchingUp, Down, Down)
	if status.VotingSetChanges != 2 {
		t.Errorf("%d changes, want 2", status.VotingSetChanges)
	}
}

func TestPausedProcessesAndStrangersAreDown(t *testing.T) {
	simtest.Run(t, testPausedProcessesAndStrangersAreDown)
}

func testPausedProcessesAndStrangersAreDown(t *testing.T) {
	s := newScene(t)
	neverAccepts, err := s.env.Config(s.Cluster, "a/log").Listen(s.Endpoint("a/log").Admin)
	if err != nil {
		t.Fatal(err)
	}
	defer neverAccepts.Close()
	other := *s.Cluster
	other.ID = "another cluster on the same ports"
	scene{t, s.env, &other}.logSays(lastSite)
	s.expect("NOT WRITABLE: no site answers", "", nil, Down, Down, Down)
}

func TestWhereTwoHistoriesMeetStatusNamesTheSideToStop(t *testing.T) {
	type opponents = []voting.Opponent
	for name, test := range map[string]struct {
		ofA, ofC opponents
		remedy   string
	}{
		"both sides say so":      {opponents{{Name: "c", Later: true}, {Name: "c/store-0", Later: true}}, opponents{{Name: "a"}, {Name: "b"}}, "and then stop c."},
		"only the later one can": {nil, opponents{{Name: "a"}, {Name: "b"}}, "and then stop c."},
		"they share a term":      {opponents{{Name: "c"}}, opponents{{Name: "a"}, {Name: "b"}}, "Find out which side"},
	} {
		t.Run(name, simtest.Subtest(func(t *testing.T) {
			s := newScene(t)
			for site, others := range map[string]opponents{"a": test.ofA, "b": nil, "c": test.ofC} {
				s.logSays(logapi.Status{Site: site, Voters: everybody, Voting: voting.Status{Opponents: others}})
			}
			status := Collect(t.Context(), s.env.AdminClient(s.Cluster))
			if !strings.Contains(status.Reason, "two histories") || !strings.Contains(status.Reason, "that of a and b") || !strings.Contains(status.Remedy, test.remedy) {
				t.Errorf("it says:\n%v", status)
			}
		}))
	}
}

// The best informed log need not be one that knows why. Here b is intact, and has lost an election to those who do.
func TestEveryLastingRefusalOverOldDisksNamesItsRemedy(t *testing.T) {
	for name, test := range map[string]struct {
		behind, reason, remedy string
	}{
		"the longest log is behind": {"abc", "", "Every voter's log runs, and even the longest, at b, lacks"},
		"it can still be elected":   {"ac", "", "All that is needed runs"},
		"only a gateway knows":      {"", "b leads, but lacks " + gatewayapi.LeaderIsBehind, "The leader has not shown"},
	} {
		t.Run(name, simtest.Subtest(func(t *testing.T) {
			s := newScene(t)
			for site, end := range map[string]logpos.Index{"a": 10, "b": 20, "c": 10} {
				log := logapi.Status{Site: site, Voters: everybody, Refusal: "no leader", RoundTrips: map[string]float64{"a": 1, "b": 1, "c": 1}}
				log.Voting = voting.Status{Last: logpos.Position{Term: 2, Index: end}, Behind: strings.Contains(test.behind, site), Members: protocol.Membership{Sites: 1}}
				s.logSays(log)
				s.says(cluster.StoreAt(site, 0), storeapi.Status{})
			}
			s.says("x/gateway", gatewayapi.Status{Reason: test.reason})
			remedy := s.expect("NOT WRITABLE", "", everybody, Voting, Voting, Voting).Remedy
			if !strings.HasPrefix(remedy, test.remedy) || strings.Contains(remedy, "`holdout recover`") == strings.HasPrefix(remedy, "All") {
				t.Errorf("the remedy is: %s", remedy)
			}
		}))
	}
}
