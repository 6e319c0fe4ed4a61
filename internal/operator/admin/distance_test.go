package admin

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"holdout/internal/api/gatewayapi"
	"holdout/internal/api/logapi"
	"holdout/internal/api/storeapi"
	"holdout/internal/cluster"
	"holdout/internal/gateway/upstream"
	"holdout/internal/lab/simtest"
	"holdout/internal/logpos"
	"holdout/internal/voting/quorum"
)

func (s scene) answersWith(p cluster.Process, status func() any) {
	cfg := s.env.Config(s.Cluster, p)
	stop, err := Serve(cfg, StatusView(cfg, status), func(*http.ServeMux) {})
	if err != nil {
		s.t.Fatal(err)
	}
	s.t.Cleanup(stop)
}

func TestALeaderOutOfReachIsToldFromOneThatHasJustDied(t *testing.T) {
	for headline, believed := range map[string]time.Duration{
		"DEGRADED: writable, 3 of 3 sites voting (but c down), margin unknown": time.Hour,
		"NOT WRITABLE": upstream.Silence,
	} {
		t.Run(headline, simtest.Subtest(func(t *testing.T) {
			s, began := newScene(t), time.Now()
			s.logSays(logapi.Status{Site: "b", Voters: everybody, Leader: "a", Refusal: "a leads"})
			s.answersWith("x/gateway", func() any { return gatewayapi.Status{Writable: time.Since(began) <= believed, Leader: "a"} })
			status := Collect(t.Context(), s.env.AdminClient(s.Cluster))
			if text := status.String(); !strings.HasPrefix(text, headline) || strings.Contains(text, "a is down") == status.Writable {
				t.Errorf("got:\n%s", text)
			}
		}))
	}
}

func TestACommandHearsADistantCluster(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newScene(t)
		for p, status := range map[cluster.Process]any{"b/log": lastSite, "x/gateway": gatewayapi.Status{Writable: true, Leader: "b"}} {
			s.answersWith(p, func() any {
				time.Sleep(2100 * time.Millisecond)
				return status
			})
		}
		s.logSays(logapi.Status{Site: "c", Refusal: "no leader"})
		client := s.env.AdminClient(s.Cluster)
		if remedy := Collect(t.Context(), client).Remedy; !strings.Contains(remedy, "they may be taking writes") {
			t.Errorf("status, which cannot wait, does not admit its doubt: %s", remedy)
		}
		if leader, err := Leader(t.Context(), client); leader != "b/log" {
			t.Errorf("the leader is %q (%v)", leader, err)
		}
		if warning := CollectPatiently(t.Context(), client).Without("b"); !strings.Contains(warning, "the last voting site") {
			t.Errorf("the warning is %q", warning)
		}
	})
}

// A request takes three round trips.
func TestDistanceNeverMakesAClusterLookUnwritable(t *testing.T) {
	const ms = time.Millisecond
	for _, trips := range []struct {
		log, gateway time.Duration
		headline     string
	}{
		{350 * ms, 350 * ms, "DEGRADED: writable"}, {500 * ms, 500 * ms, "DEGRADED: writable"}, {350 * ms, 310 * ms, "DEGRADED: writable"},
		{0, 500 * ms, "DEGRADED: writable"}, {900 * ms, 0, "DEGRADED: writable"},
		{900 * ms, 900 * ms, "UNKNOWN"}, {900 * ms, 310 * ms, "UNKNOWN"}, {0, 900 * ms, "UNKNOWN"},
	} {
		t.Run(fmt.Sprint(trips.log, trips.gateway), simtest.Subtest(func(t *testing.T) {
			s, began := newScene(t), time.Now()
			s.answersWith("b/log", func() any {
				time.Sleep(3 * trips.log)
				return lastSite
			})
			s.answersWith("x/gateway", func() any {
				time.Sleep(3 * trips.gateway)
				return gatewayapi.Status{Writable: true, Leader: "b"}
			})
			headline := Collect(t.Context(), s.env.AdminClient(s.Cluster)).Headline()
			if took := time.Since(began); !strings.HasPrefix(headline, trips.headline) || took > undecidedTimeout {
				t.Errorf("after %v: %s", took, headline)
			}
			time.Sleep(Timeout) // for the answers that are still on their way
		}))
	}
}

func TestANearGatewayThatIsCutOffDoesNotSpeakForDistantOnes(t *testing.T) {
	for headline, wait := range map[string]time.Duration{"DEGRADED: writable": 1200 * time.Millisecond, "UNKNOWN": Timeout} {
		t.Run(headline, simtest.Subtest(func(t *testing.T) {
			s := newScene(t)
			s.Cluster = cluster.Loopback(everybody, []string{"x", "y"}, 1, s.env.FirstPort)
			s.answersWith("x/gateway", func() any { return gatewayapi.Status{} })
			for p, status := range map[cluster.Process]any{"b/log": lastSite, "y/gateway": gatewayapi.Status{Writable: true, Leader: "b"}} {
				s.answersWith(p, func() any {
					time.Sleep(wait)
					return status
				})
			}
			if got := Collect(t.Context(), s.env.AdminClient(s.Cluster)).Headline(); !strings.HasPrefix(got, headline) {
				t.Error(got)
			}
			time.Sleep(Timeout)
		}))
	}
}

func TestAnElectionBetweenTwoAnswersIsNoReasonToRecover(t *testing.T) {
	const moment = 100 * time.Millisecond
	for name, story := range map[string]struct {
		logDelay, storeDelay time.Duration // on the way back
		grows                bool
	}{
		"the log's answer comes first": {0, moment, true}, "the log's answer comes last": {2 * moment, moment, true},
		"an old log's answer comes first": {0, moment, false}, "an old log's answer comes last": {2 * moment, moment, false},
	} {
		t.Run(name, simtest.Subtest(func(t *testing.T) {
			s, began := newScene(t), time.Now()
			s.answersWith("a/log", func() any {
				log := logapi.Status{Site: "a", Voters: []string{"a"}, Refusal: "no leader"}
				log.Voting.Members.Sites = quorum.Hosts(s.HostOf("a"))
				if log.Voting.Last.Index = 70; story.grows && time.Since(began) >= moment {
					log.Voting.Last.Index = 71
				}
				time.Sleep(story.logDelay)
				return log
			})
			s.answersWith("a/store-0", func() any {
				time.Sleep(story.storeDelay)
				return storeapi.Status{Serving: true, Applied: logpos.Position{Term: 3, Index: 71}}
			})
			if remedy := Collect(t.Context(), s.env.AdminClient(s.Cluster)).Remedy; strings.Contains(remedy, "holdout recover") == story.grows {
				t.Error(remedy)
			}
		}))
	}
}
