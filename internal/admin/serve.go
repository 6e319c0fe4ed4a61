// Package admin is the operator's view. Each process serves its own status over
// HTTP; Collect puts those together into one Status for the cluster, which
// the command line, the JSON form and the dashboard all show.
//
// Nothing here takes part in a decision, and nothing in the data path waits for it.
package admin

import (
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/http/pprof"
	"sync"
	"time"

	"holdout/internal/cluster"
)

// identityHeader names who answered, so that a process of another cluster that
// has taken over an address is not mistaken for ours.
const identityHeader = "Holdout-Process"

func identity(c *cluster.Cluster, p cluster.Process) string { return string(p) + " " + c.ID }

// Serve answers on a process's admin address until stop is called: /status with
// the result of status as JSON, and /debug/pprof/ with Go's profiles.
func Serve(c *cluster.Cluster, self cluster.Process, status func() any) (stop func(), err error) {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /status", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set(identityHeader, identity(c, self))
		writeJSON(w, status())
	})
	HandleProfiles(mux)
	return ServeHTTP(c.Endpoint(self).Admin, mux)
}

// HandleProfiles serves Go's profiles of this process under /debug/pprof/.
func HandleProfiles(mux *http.ServeMux) {
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/symbol", pprof.Symbol)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
}

// ServeHTTP binds an address and serves it in the background. The port is free
// again when stop returns.
func ServeHTTP(address string, handler http.Handler) (stop func(), err error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	server := &http.Server{Handler: handler, ReadHeaderTimeout: 10 * time.Second, IdleTimeout: time.Minute}
	var serving sync.WaitGroup
	serving.Go(func() { server.Serve(listener) })
	return func() {
		server.Close()
		serving.Wait()
	}, nil
}

func writeJSON(w http.ResponseWriter, value any) {
	text, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		http.Error(w, fmt.Sprintf("encoding the status: %v", err), http.StatusInternalServerError)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	w.Write(append(text, '\n'))
}
