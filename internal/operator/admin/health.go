package admin

import (
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"holdout/internal/api/gatewayapi"
	"holdout/internal/api/logapi"
	"holdout/internal/api/storeapi"
	"holdout/internal/api/witnessapi"
)

const (
	// stuckAfter is how long a process may take to describe itself. That needs its
	// main lock, which no sync or send ever holds.
	stuckAfter = 5 * time.Second
	// verdictLasts keeps probes, which need no login, from crowding that lock.
	verdictLasts = 50 * time.Millisecond
)

// handleProbes serves /healthz, which fails only if a restart would help, and
// /readyz, which fails while the process is not doing its job, whoever's fault that is.
// Both are open to anybody, so they say nothing of the cluster.
func handleProbes(mux *http.ServeMux, status func() any) {
	e := &examiner{status: status}
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) {
		alive, _ := e.examine(stuckAfter)
		answerProbe(w, alive, "alive")
	})
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		_, ready := e.examine(stuckAfter)
		answerProbe(w, ready, "ready")
	})
}

func answerProbe(w http.ResponseWriter, holds bool, word string) {
	if !holds {
		http.Error(w, "not "+word, http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(w, word)
}

// examiner asks for one status at a time, however many probes wait, and however stuck the process is.
type examiner struct {
	status func() any

	mu      sync.Mutex
	current *verdict
}

type verdict struct {
	reached chan struct{}
	ready   bool
}

func (e *examiner) examine(timeout time.Duration) (alive, ready bool) {
	v := e.join()
	select {
	case <-v.reached:
		return true, v.ready
	case <-time.After(timeout):
		return false, false
	}
}

func (e *examiner) join() *verdict {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.current == nil {
		e.current = &verdict{reached: make(chan struct{})}
		go e.reach(e.current)
	}
	return e.current
}

func (e *examiner) reach(v *verdict) {
	v.ready = Ready(e.status())
	close(v.reached)
	time.Sleep(verdictLasts)
	e.mu.Lock()
	defer e.mu.Unlock()
	e.current = nil
}

// Ready reports whether a process with this status is doing its job.
func Ready(status any) bool {
	switch s := status.(type) {
	case gatewayapi.Status:
		return s.Writable
	case storeapi.Status:
		return s.Serving
	case witnessapi.Status:
		return !s.Voting.Suspect
	case logapi.Status:
		return s.Leader != "" && !s.Voting.Suspect && (slices.Contains(s.Voters, s.Site) || s.Standby && s.Sites[s.Site].Whole)
	}
	return false
}
