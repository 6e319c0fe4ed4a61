package reshape

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"holdout/internal/api/logapi"
	"holdout/internal/cluster"
	"holdout/internal/cluster/planner"
	"holdout/internal/lab/simtest"
	"holdout/internal/net/adminrpc"
	"holdout/internal/voting"
)

// A mishap befalls the first order. It may enact the change, and then answers in the leader's place.
type mishap func(enact func() (logapi.Changed, error)) (logapi.Changed, error)

// pretendLeader gives a client of a cluster whose leader, ash, is all that runs.
func pretendLeader(t *testing.T, first mishap) (*adminrpc.Client, *cluster.Live) {
	env := simtest.NewEnv(t)
	c, mux := cluster.Loopback([]string{"ash", "chi"}, []string{"nyc", "den"}, 2, env.FirstPort), http.NewServeMux()
	env.ServeAdmin(t, c, "ash/log", mux)
	live := cluster.NewLive(c)
	HandleLayout(mux, live)
	mux.HandleFunc("/status", func(w http.ResponseWriter, _ *http.Request) {
		adminrpc.WriteJSON(w, logapi.Status{Voting: voting.Status{Leading: true}})
	})
	var orders atomic.Int32
	logapi.ChangeLayout.Handle(mux, func(_ context.Context, change planner.Change) (logapi.Changed, error) {
		enact := func() (logapi.Changed, error) {
			next, _, err := change.Apply(live.Current())
			if err != nil {
				return logapi.Changed{}, err
			}
			return logapi.Changed{Layout: next.EncodeLayout()}, live.Adopt(next)
		}
		if orders.Add(1) == 1 {
			return first(enact)
		}
		return enact()
	})
	return env.AdminClient(c), live
}

func TestAChangeIsMadeOnceAcrossAChangeOfLeader(t *testing.T) {
	deposed := logapi.Changed{Unsure: "it lost the lead"}
	mishaps := map[string]mishap{
		"deposed before": func(func() (logapi.Changed, error)) (logapi.Changed, error) { return deposed, nil },
		"deposed after":  func(enact func() (logapi.Changed, error)) (logapi.Changed, error) { enact(); return deposed, nil },
		"dies after": func(enact func() (logapi.Changed, error)) (logapi.Changed, error) {
			enact()
			panic(http.ErrAbortHandler)
		},
	}
	at := func(host string) cluster.Endpoint { return cluster.Endpoint{Peer: host + ":1", Admin: host + ":2"} }
	for name, change := range map[string]planner.Change{
		"store add":       {Site: "chi", AddStores: []cluster.Endpoint{at("a")}},
		"store drain":     {Site: "chi", Drain: []cluster.Process{"chi/store-1"}},
		"store replace":   {Site: "chi", Drain: []cluster.Process{"chi/store-1"}, AddStores: []cluster.Endpoint{at("a")}},
		"store copies":    {Site: "chi", Copies: 2},
		"store rate":      {MoveRate: 2 << 20},
		"site add":        {AddSite: &cluster.Site{Name: "dal", Copies: 1, Log: at("a"), Stores: []cluster.Store{{Endpoint: at("b")}}}},
		"entry add":       {AddEntry: &cluster.Entry{Name: "lax", Gateways: []cluster.Gateway{{Endpoint: at("a"), Client: "a:3"}}, Witness: at("b")}},
		"gateway add":     {Entry: "den", AddGateways: []cluster.Gateway{{Endpoint: at("a"), Client: "a:3"}}},
		"gateway replace": {Entry: "den", AddGateways: []cluster.Gateway{{Endpoint: at("a"), Client: "a:3"}}, RemoveGateways: []cluster.Process{"den/gateway"}},
		"site retire":     {Retire: "chi"},
		"entry retire":    {Retire: "den"},
		"readdress":       {Readdress: "den/witness", Addresses: []string{"a:1", "a:2"}},
	} {
		for when, first := range mishaps {
			t.Run(name+", "+when, simtest.Subtest(func(t *testing.T) {
				client, live := pretendLeader(t, first)
				want, _, err := change.Apply(client.Cluster)
				if err != nil || isIn(client.Cluster, change) {
					t.Fatalf("the change is none (%v)", err)
				}
				after, err := Make(t.Context(), client, change)
				if err != nil || after.Cluster.Version != live.Current().Version {
					t.Fatalf("got %+v, %v", after, err)
				}
				want.Version = live.Current().Version // a repeat may cost a version
				if got := live.Current().EncodeLayout(); string(got) != string(want.EncodeLayout()) {
					t.Errorf("the layout is %s, and not %s", got, want.EncodeLayout())
				}
			}))
		}
	}
}

func TestOnlyARefusalMeansThatNothingWasChanged(t *testing.T) {
	simtest.Run(t, testOnlyARefusalMeansThatNothingWasChanged)
}

func testOnlyARefusalMeansThatNothingWasChanged(t *testing.T) {
	const unknown = "may yet take effect"
	client, _ := pretendLeader(t, func(func() (logapi.Changed, error)) (logapi.Changed, error) {
		return logapi.Changed{}, errors.New("no")
	})
	if _, err := Make(t.Context(), client, planner.Change{Retire: "nyc"}); err == nil || strings.Contains(err.Error(), unknown) {
		t.Errorf("after a refusal: %v", err)
	}

	ctx, interrupt := context.WithCancel(t.Context())
	client, _ = pretendLeader(t, func(func() (logapi.Changed, error)) (logapi.Changed, error) {
		interrupt()
		panic(http.ErrAbortHandler)
	})
	if _, err := Make(ctx, client, planner.Change{Retire: "nyc"}); err == nil || !strings.Contains(err.Error(), unknown) {
		t.Errorf("after an order without an answer: %v", err)
	}
}

func TestAChangeThatStopsAProcessWaitsUntilTheLeaderKnowsOfEveryDeath(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		began := time.Now()
		client, _ := pretendLeader(t, func(enact func() (logapi.Changed, error)) (logapi.Changed, error) {
			if time.Since(began) < deathNoticedWithin {
				t.Error("the leader was asked while it could still count on the silent processes")
			}
			return enact()
		})
		if _, err := Make(t.Context(), client, planner.Change{Readdress: "den/witness", Addresses: []string{"a:1", "a:2"}}); err != nil {
			t.Fatal(err)
		}
	})
}
