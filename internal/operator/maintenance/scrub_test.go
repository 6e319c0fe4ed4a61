package maintenance

import (
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"holdout/internal/api/logapi"
	"holdout/internal/api/scrubapi"
	"holdout/internal/cluster"
	"holdout/internal/net/adminrpc"
	"holdout/internal/voting"
)

// Here ash loses the lead for a moment, just after it was found to have it.
func TestOnlyALeaderIsBelievedAboutTheScrub(t *testing.T) {
	var asked atomic.Int32
	c, mux := cluster.Loopback([]string{"ash"}, []string{"nyc"}, 1, 1), http.NewServeMux()
	mux.HandleFunc("/status", func(w http.ResponseWriter, _ *http.Request) {
		status := logapi.Status{Voting: voting.Status{Leading: true}, Scrub: scrubapi.Status{Disputed: 1}}
		if asked.Add(1) == 2 {
			status = logapi.Status{}
		}
		adminrpc.WriteJSON(w, status)
	})
	server := httptest.NewServer(adminrpc.Identify(c, "ash/log", mux))
	defer server.Close()
	c.Sites[0].Log.Admin = server.Listener.Addr().String()

	if status, err := Scrub(t.Context(), adminrpc.NewClient(c), false, io.Discard); err != nil || status.Disputed != 1 {
		t.Errorf("the dispute was overlooked: %+v, %v", status, err)
	}
}
