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
	const threeRoundTrips = 720 * time.Millisecond
	env := simtest.NewEnv(t)
	old := cluster.Loopback([]string{"ash", "chi"}, []string{"nyc"}, 1, env.FirstPort)
	old.Format = format.Newest - 1
	at := func(host string) cluster.Endpoint { return cluster.Endpoint{Peer: host + ":1", Admin: host + ":2"} }
	grown, _, err := planner.Change{AddSite: &cluster.Site{Name: "dal", Copies: 1, Log: at("127.0.0.2"), Stores: []cluster.Store{{Endpoint: at("127.0.0.3")}}}}.Apply(old)
	if err != nil {
		t.Fatal(err)
	}
	live := cluster.NewLive(grown)
	for _, p := range old.Processes() {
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
