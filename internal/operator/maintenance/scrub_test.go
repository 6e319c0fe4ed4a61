package maintenance

import (
	"io"
	"net/http"
	"sync/atomic"
	"testing"

	"holdout/internal/api/logapi"
	"holdout/internal/api/scrubapi"
	"holdout/internal/cluster"
	"holdout/internal/lab/simtest"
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
