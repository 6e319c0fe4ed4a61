package reshape

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"time"

	"holdout/internal/api/logapi"
	"holdout/internal/cluster"
	"holdout/internal/cluster/planner"
	"holdout/internal/format"
	"holdout/internal/lab/simtest"
	"holdout/internal/operator/admin"
	"holdout/internal/process"
	"holdout/internal/voting"
)

func TestARaiseWaitsAWhileForTheGateways(t *testing.T) {
	simtest.Run(t, testARaiseWaitsAWhileForTheGateways)
}

func testARaiseWaitsAWhileForTheGateways(t *testing.T) {
	env := simtest.NewEnv(t)
	c, mux := cluster.Loopback([]string{"ash"}, []string{"nyc"}, 1, env.FirstPort), http.NewServeMux()
	c.Format = format.Oldest
	live := cluster.NewLive(c)
	admin.StatusView(process.Config{Layout: live}, func() any { return struct{}{} })(mux)
	env.ServeAdmin(t, c, "nyc/gateway", mux)
	await := func() { awaitFormat(t.Context(), env.AdminClient(c), c.Gateways("nyc"), format.Newest) }
	await() // a gateway that never hears of it does not hold the command up

	raised, _, err := planner.Change{Format: format.Newest}.Apply(c)
	if err != nil {
		t.Fatal(err)
	}
	time.AfterFunc(askEvery/4, func() { _ = live.Adopt(raised) })
	if await(); live.Current().Format != format.Newest {
		t.Error("it returned before the gateway had the new format")
	}
}

func TestARaiseIsRefusedIfAProcessIsAddedAfterTheCheck(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		env := simtest.NewEnv(t)
		c, mux := cluster.Loopback([]string{"ash"}, []string{"nyc"}, 1, env.FirstPort), http.NewServeMux()
		c.Format = format.Newest - 1
		live, grown := cluster.NewLive(c), withSite(t, c, "dal", "127.0.0.2")
		HandleLayout(mux, live)
		admin.StatusView(process.Config{Layout: live}, func() any { return logapi.Status{Voting: voting.Status{Leading: true}} })(mux)
		logapi.ChangeLayout.Handle(mux, func(_ context.Context, change planner.Change) (logapi.Changed, error) {
			next, _, err := change.Apply(grown)
			if err != nil {
				return logapi.Changed{}, err
			}
			return logapi.Changed{Layout: next.EncodeLayout()}, nil
		})
		env.ServeAdmin(t, c, "ash/log", mux)
		if err := RaiseFormat(t.Context(), env.AdminClient(c), format.Newest, c.Places()); err == nil || !strings.Contains(err.Error(), "dal/log") {
			t.Errorf("it did not refuse for dal's sake: %v", err)
		}
	})
}
