package reshape

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"holdout/internal/api/logapi"
	"holdout/internal/clock"
	"holdout/internal/cluster"
	"holdout/internal/cluster/planner"
	"holdout/internal/format"
	"holdout/internal/lab/simtest"
	"holdout/internal/net/adminrpc"
	"holdout/internal/operator/admin"
	"holdout/internal/process"
	"holdout/internal/voting"
)

// farOperator has a file from before the site dal was added. Every process of that file answers, but late. dal is silent.
func farOperator(t *testing.T) *adminrpc.Client {
	return operatorAt(t, 720*time.Millisecond, false)
}

func operatorAt(t *testing.T, threeRoundTrips time.Duration, dalAnswers bool) *adminrpc.Client {
	env := simtest.NewEnv(t)
	old := cluster.Loopback([]string{"ash", "chi"}, []string{"nyc"}, 1, env.FirstPort)
	old.Format = format.Newest - 1
	grown := withSite(t, old, "dal", "127.0.0.2")
	live := cluster.NewLive(grown)
	for _, p := range grown.Processes() {
		if !old.Has(p) && !dalAnswers {
			continue
		}
		mux, status := http.NewServeMux(), admin.BlankStatus(p.Role())
		if p.Role() == cluster.RoleLog {
			status = logapi.Status{Site: p.Place(), Layout: grown.Version, Voting: voting.Status{Leading: p == "ash/log"}}
		}
		HandleLayout(mux, live)
		admin.StatusView(process.Config{Layout: live}, func() any { return status })(mux)
		logapi.ChangeLayout.Handle(mux, func(context.Context, planner.Change) (logapi.Changed, error) {
			return logapi.Changed{}, errors.New("the leader was given the order")
		})
		env.ServeAdmin(t, grown, p, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			clock.Sleep(r.Context(), threeRoundTrips)
			mux.ServeHTTP(w, r)
		}))
	}
	return env.AdminClient(old)
}

func TestAFarOperatorWithAnOldFileMissesNoProcess(t *testing.T) {
	t.Run("refresh", simtest.Subtest(func(t *testing.T) {
		if client, err := Refresh(t.Context(), farOperator(t)); err != nil || !client.Cluster.Has("dal/log") {
			t.Errorf("the layout lacks dal (%v)", err)
		}
	}))
	t.Run("status", simtest.Subtest(func(t *testing.T) {
		if status, err := Status(t.Context(), farOperator(t), admin.Collect); err != nil || len(status.Sites) != 3 {
			t.Errorf("status has %d of the 3 sites (%v)", len(status.Sites), err)
		}
	}))
	t.Run("upgrade", simtest.Subtest(func(t *testing.T) {
		if err := RaiseFormat(t.Context(), farOperator(t), format.Newest, nil); err == nil || !strings.Contains(err.Error(), "no answer from dal") {
			t.Errorf("it did not refuse for dal's sake: %v", err)
		}
	}))
}

// The only log of the file has missed the second change, which the log that the first one added has.
func TestTheCurrentLayoutMayBeAtALogThatTheFileLacks(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		env := simtest.NewEnv(t)
		old := cluster.Loopback([]string{"ash"}, []string{"nyc"}, 1, env.FirstPort)
		if _, err := Current(t.Context(), env.AdminClient(old)); err == nil {
			t.Error("it gave a layout though no log runs")
		}
		grown := withSite(t, old, "dal", "127.0.0.2")
		for log, layout := range map[cluster.Process]*cluster.Cluster{"ash/log": grown, "dal/log": withSite(t, grown, "sea", "127.0.0.3")} {
			mux := http.NewServeMux()
			HandleLayout(mux, cluster.NewLive(layout))
			env.ServeAdmin(t, layout, log, mux)
		}
		if current, err := Current(t.Context(), env.AdminClient(old)); err != nil || !current.Has("sea/log") {
			t.Errorf("the layout lacks sea (%v)", err)
		}
	})
}

func withSite(t *testing.T, c *cluster.Cluster, name, host string) *cluster.Cluster {
	log, store := cluster.Endpoint{Peer: host + ":1", Admin: host + ":2"}, cluster.Endpoint{Peer: host + ":3", Admin: host + ":4"}
	grown, _, err := planner.Change{AddSite: &cluster.Site{Name: name, Copies: 1, Log: log, Stores: []cluster.Store{{Endpoint: store}}}}.Apply(c)
	if err != nil {
		t.Fatal(err)
	}
	return grown
}

func TestANearDenialDoesNotSpeakForDistantProcesses(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		env := simtest.NewEnv(t)
		c := cluster.Loopback([]string{"ash"}, []string{"nyc"}, 1, env.FirstPort)
		env.ServeAdmin(t, c, "nyc/gateway", http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			http.Error(w, "wrong user or secret", http.StatusUnauthorized)
		}))
		if _, err := Status(t.Context(), env.AdminClient(c), admin.Collect); !errors.Is(err, adminrpc.ErrDenied) {
			t.Errorf("nobody takes the login, and status gives %v", err)
		}
		env.ServeAdmin(t, c, "ash/log", http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			clock.Sleep(r.Context(), 720*time.Millisecond)
			adminrpc.WriteJSON(w, logapi.Status{Site: "ash"})
		}))
		if status, err := Status(t.Context(), env.AdminClient(c), admin.Collect); err != nil || !status.Sites["ash"].LogUp {
			t.Errorf("ash takes the login, but status does not show it (%v)", err)
		}
	})
}

func TestAFarStatusWithAnOldFileEndsWithinTwoSeconds(t *testing.T) {
	t.Run("240ms, and dal is silent", simtest.Subtest(func(t *testing.T) {
		client, began := farOperator(t), time.Now()
		if _, err := Status(t.Context(), client, admin.Collect); err != nil || time.Since(began) > 2*time.Second {
			t.Errorf("it takes %v (%v)", time.Since(began), err)
		}
	}))
	for _, ms := range []time.Duration{10, 190, 240, 290, 310, 400, 520} {
		t.Run((ms * time.Millisecond).String(), simtest.Subtest(func(t *testing.T) {
			client, began := operatorAt(t, 3*ms*time.Millisecond, true), time.Now()
			status, err := Status(t.Context(), client, admin.CollectWithHistory)
			if took := time.Since(began); err != nil || took > 2*time.Second {
				t.Fatalf("it takes %v (%v)", took, err)
			}
			inTime, text := ms < 300, status.String()
			if len(status.Sites) != 3 || !status.Sites["ash"].LogUp || status.Sites["dal"].LogUp != inTime || strings.Contains(text, "no time to ask dal") == inTime {
				t.Errorf("it says:\n%s", text)
			}
			if !inTime && (status.Health != admin.Unknown || strings.Contains(text, "Start")) {
				t.Errorf("it judges what it has not heard:\n%s", text)
			}
		}))
	}
}

func TestStatusEndsWithinTwoSecondsThoughALogWithholdsItsLayout(t *testing.T) {
	for _, delay := range []time.Duration{0, time.Minute} {
		t.Run(delay.String(), simtest.Subtest(func(t *testing.T) {
			env := simtest.NewEnv(t)
			c := cluster.Loopback([]string{"ash"}, []string{"nyc"}, 1, env.FirstPort)
			env.ServeAdmin(t, c, "ash/log", http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.URL.Path != layoutPath {
					adminrpc.WriteJSON(w, logapi.Status{Site: "ash", Layout: c.Version + 1})
				} else if clock.Sleep(r.Context(), delay) {
					http.Error(w, "stopping", http.StatusServiceUnavailable)
				}
			}))
			began := time.Now()
			status, err := Status(t.Context(), env.AdminClient(c), admin.Collect)
			if took := time.Since(began); err != nil || took > 2*time.Second || status.Health != admin.Unknown {
				t.Errorf("after %v, it says %s (%v)", took, status.Headline(), err)
			}
		}))
	}
}
