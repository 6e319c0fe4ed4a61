package admin

import (
	"fmt"
	"net/http"
	"slices"
	"time"

	"holdout/internal/gateway"
	"holdout/internal/lognode"
	"holdout/internal/store"
	"holdout/internal/witness"
)

// stuckAfter is how long a process may take to describe itself. That needs its
// main lock, which no sync or send ever holds.
const stuckAfter = 5 * time.Second

// handleProbes serves /healthz, which fails only if a restart would help, and
// /readyz, which fails while the process is not doing its job, whoever's fault that is.
// Both are open to anybody, so they say nothing of the cluster.
func handleProbes(mux *http.ServeMux, status func() any) {
	probe := func(judge func(any) bool, good, bad string) http.Handler {
		return http.TimeoutHandler(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			if !judge(status()) {
				http.Error(w, bad, http.StatusServiceUnavailable)
				return
			}
			fmt.Fprintln(w, good)
		}), stuckAfter, "stuck\n")
	}
	mux.Handle("GET /healthz", probe(func(any) bool { return true }, "alive", ""))
	mux.Handle("GET /readyz", probe(Ready, "ready", "not ready"))
}

// Ready reports whether a process with this status is doing its job.
func Ready(status any) bool {
	switch s := status.(type) {
	case gateway.Status:
		return s.Writable
	case store.Status:
		return s.Serving
	case witness.Status:
		return !s.Voting.Suspect
	case lognode.Status:
		return s.Leader != "" && !s.Voting.Suspect && slices.Contains(s.Voters, s.Site)
	}
	panic(fmt.Sprintf("admin: %T is no process's status", status))
}
