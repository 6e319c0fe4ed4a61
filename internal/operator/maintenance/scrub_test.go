package maintenance

import (
	"context"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"holdout/internal/api/logapi"
	"holdout/internal/api/scrubapi"
	"holdout/internal/cluster"
	"holdout/internal/lab/simtest"
	"holdout/internal/logpos"
	"holdout/internal/net/adminrpc"
	"holdout/internal/voting"
)

// Here ash loses the lead for a moment, just after it was found to have it.
func TestOnlyALeaderIsBelievedAboutTheScrub(t *testing.T) {
	simtest.Run(t, testOnlyALeaderIsBelievedAboutTheScrub)
}

func testOnlyALeaderIsBelievedAboutTheScrub(t *testing.T) {
	var asked atomic.Int32
	env := simtest.NewEnv(t)
	c, mux := cluster.Loopback([]string{"ash"}, []string{"nyc"}, 1, env.FirstPort), http.NewServeMux()
	mux.HandleFunc("/status", func(w http.ResponseWriter, _ *http.Request) {
		status := logapi.Status{Voting: voting.Status{Leading: true}, Scrub: scrubapi.Status{Disputed: 1}}
		if asked.Add(1) == 2 {
			status = logapi.Status{}
		}
		adminrpc.WriteJSON(w, status)
	})
	env.ServeAdmin(t, c, "ash/log", mux)

	if status, err := Scrub(t.Context(), env.AdminClient(c), false, io.Discard); err != nil || status.Disputed != 1 {
		t.Errorf("the dispute was overlooked: %+v, %v", status, err)
	}
}

func TestAScrubIsOrderedAgainOnlyFromALeaderThatHasNotTakenItUp(t *testing.T) {
	for name, wantOrders := range map[string]int32{"the same pass": 1, "another with its number": 2} {
		t.Run(name, simtest.Subtest(func(t *testing.T) {
			var orders atomic.Int32
			env, began := simtest.NewEnv(t), time.Now()
			c, mux := cluster.Loopback([]string{"ash"}, []string{"nyc"}, 1, env.FirstPort), http.NewServeMux()
			term := func() logpos.Term { return logpos.Term(min(2, 1+time.Since(began)/time.Second)) }
			logapi.Scrub.Handle(mux, func(context.Context, struct{}) (logapi.ScrubOrder, error) {
				orders.Add(1)
				return logapi.ScrubOrder{Term: term(), Pass: 1}, nil
			})
			mux.HandleFunc("/status", func(w http.ResponseWriter, _ *http.Request) {
				status := logapi.Status{Voting: voting.Status{Leading: true, Term: term()}}
				if status.Scrub.Current = (scrubapi.Pass{Number: 1, Began: began}); term() > 1 && wantOrders > 1 {
					status.Scrub.Current.Began = began.Add(-time.Hour)
				}
				if time.Since(began) > 3*time.Second {
					status.Scrub.Last = status.Scrub.Current
				}
				adminrpc.WriteJSON(w, status)
			})
			env.ServeAdmin(t, c, "ash/log", mux)
			if _, err := Scrub(t.Context(), env.AdminClient(c), true, io.Discard); err != nil || orders.Load() != wantOrders {
				t.Errorf("it has ordered %d passes: %v", orders.Load(), err)
			}
		}))
	}
}
