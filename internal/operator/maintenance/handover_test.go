package maintenance

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"testing"
	"time"

	"holdout/internal/api/logapi"
	"holdout/internal/cluster"
	"holdout/internal/lab/simtest"
	"holdout/internal/net/adminrpc"
	"holdout/internal/voting"
	"holdout/internal/voting/quorum"
)

// fakeLead is three logs that pass the lead among them. At first ash leads, and sea is the best successor.
type fakeLead struct {
	*adminrpc.Client

	mu         sync.Mutex
	leader     string
	keptAt     string
	handovers  int
	unfitUntil time.Time // until when a handover is refused

	afterHandover, beforeKeeping func()
}

// newFakeLead calls arrange before any log answers.
func newFakeLead(t *testing.T, arrange func(*fakeLead)) *fakeLead {
	env := simtest.NewEnv(t)
	c := cluster.Loopback([]string{"ash", "chi", "sea"}, nil, 1, env.FirstPort)
	f := &fakeLead{Client: env.AdminClient(c), leader: "ash", afterHandover: func() {}, beforeKeeping: func() {}}
	arrange(f)
	for _, log := range c.Logs() {
		env.ServeAdmin(t, c, log, f.handler(log.Place()))
	}
	return f
}

func (f *fakeLead) handler(site string) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("/status", func(w http.ResponseWriter, _ *http.Request) {
		adminrpc.WriteJSON(w, logapi.Status{Site: site, Voting: voting.Status{Leading: f.leader == site}})
	})
	logapi.HandOver.Handle(mux, func(context.Context, quorum.Host) (quorum.Host, error) {
		if time.Now().Before(f.unfitUntil) {
			return 0, errors.New("sea cannot lead")
		}
		f.leader = "sea"
		f.handovers++
		f.afterHandover()
		return f.Cluster.HostOf("sea"), nil
	})
	logapi.KeepLead.Handle(mux, func(context.Context, bool) (struct{}, error) {
		if f.beforeKeeping(); f.leader != site {
			return struct{}{}, errors.New("it does not lead")
		}
		f.keptAt = site
		return struct{}{}, nil
	})
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		f.mu.Lock()
		defer f.mu.Unlock()
		mux.ServeHTTP(w, r)
	})
}

// stallOnce costs sea its first lead, and its vote for the length of a probation.
func (f *fakeLead) stallOnce() {
	if f.handovers == 1 && f.leader == "sea" {
		timing := voting.DefaultTiming()
		f.leader, f.unfitUntil = "chi", time.Now().Add(timing.Silence+timing.Probation)
	}
}

func (f *fakeLead) want(t *testing.T, keptAt string, handovers int) {
	t.Helper()
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.keptAt != keptAt || f.handovers != handovers {
		t.Errorf("the lead is kept at %q after %d handovers, want %q after %d", f.keptAt, f.handovers, keptAt, handovers)
	}
}

func TestAHandoverOutlastsAStallOfTheSuccessor(t *testing.T) {
	for moment, arrange := range map[string]func(*fakeLead){
		"before its election": func(f *fakeLead) { f.afterHandover = f.stallOnce },
		"after its election":  func(f *fakeLead) { f.beforeKeeping = f.stallOnce },
	} {
		for choice, site := range map[string]string{"named": "sea", "best": ""} {
			t.Run(moment+"/"+choice, func(t *testing.T) {
				simtest.Run(t, func(t *testing.T) {
					f := newFakeLead(t, arrange)
					if leader, err := HandOver(t.Context(), f.Client, site); leader != "sea" || err != nil {
						t.Errorf("got %q and %v, want sea", leader, err)
					}
					f.want(t, "sea", 2)
				})
			})
		}
	}
}

func TestAHandoverThatIsRefusedAtTheOutsetEndsSoon(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		f := newFakeLead(t, func(f *fakeLead) { f.unfitUntil = time.Now().Add(hiccup + time.Second) })
		_, err := HandOver(t.Context(), f.Client, "sea")
		wantError(t, err, "sea cannot lead")
		f.want(t, "", 0)
	})
}

func TestASiteThatNeverHoldsTheLeadIsHandedItOnlyAFewTimes(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		f := newFakeLead(t, func(f *fakeLead) { f.afterHandover = func() { f.leader = "chi" } })
		_, err := HandOver(t.Context(), f.Client, "sea")
		wantError(t, err, "chi leads, and not sea")
		f.want(t, "", 3)
	})
}
