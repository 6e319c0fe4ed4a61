// Package admin is the operator's view. Each process serves its own status over
// HTTP; Collect puts those together into one Status for the cluster, which
// the command line, the JSON form and the dashboard all show.
//
// Nothing here takes part in a decision, and nothing in the data path waits for it.
package admin

import (
	"net"
	"net/http"
	"net/http/pprof"
	"sync"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/operation"
)

// Serve answers on a process's admin address until stop is called: /status with
// the result of status as JSON, /debug/pprof/ with Go's profiles, and whatever
// operations adds.
func Serve(c *cluster.Cluster, self cluster.Process, status func() any, operations func(*http.ServeMux)) (stop func(), err error) {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /status", func(w http.ResponseWriter, _ *http.Request) { operation.WriteJSON(w, status()) })
	HandleProfiles(mux)
	operations(mux)
	return ServeHTTP(c.Endpoint(self).Admin, operation.Identify(c, self, mux))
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
