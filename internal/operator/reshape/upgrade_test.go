package reshape

import (
	"net/http"
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/cluster/planner"
	"holdout/internal/format"
	"holdout/internal/lab/simtest"
	"holdout/internal/operator/admin"
	"holdout/internal/process"
)

func TestARaiseWaitsAWhileForTheGateways(t *testing.T) {
	simtest.Run(t, testARaiseWaitsAWhileForTheGateways)
}

func testARaiseWaitsAWhileForTheGateways(t *testing.T) {
	env := simtest.NewEnv(t)
	c, mux := cluster.Loopback([]string{"ash"}, []string{"nyc"}, 1, env.FirstPort), http.NewServeMux()
	c.Format = format.Second
	live := cluster.NewLive(c)
	admin.StatusView(process.Config{Layout: live}, func() any { return struct{}{} })(mux)
	env.ServeAdmin(t, c, "nyc/gateway", mux)
	await := func() { awaitFormat(t.Context(), env.AdminClient(c), c.Gateways("nyc"), format.Third) }
	await() // a gateway that never hears of it does not hold the command up

	raised, _, err := planner.Change{Format: format.Third}.Apply(c)
	if err != nil {
		t.Fatal(err)
	}
	time.AfterFunc(askEvery/4, func() { _ = live.Adopt(raised) })
	if await(); live.Current().Format != format.Third {
		t.Error("it returned before the gateway had the new format")
	}
}
