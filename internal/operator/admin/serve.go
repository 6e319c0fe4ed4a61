// Package admin is the operator's view. Each process serves its own status over
// HTTP; Collect puts those together into one Status for the cluster, which
// the command line, the JSON form and the dashboard all show.
//
// Nothing here takes part in a decision, and nothing in the data path waits for it.
package admin

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/pprof"

	"holdout/internal/auth/certs"
	"holdout/internal/cluster"
	"holdout/internal/format"
	"holdout/internal/net/adminrpc"
	"holdout/internal/process"
	"holdout/internal/trail/recorder"
)

// Serve answers on a process's admin address until stop is called. Any login may
// get what views adds; only an admin what operations adds, and Go's profiles.
func Serve(cfg process.Config, views, operations func(*http.ServeMux)) (stop func(), err error) {
	mux, restricted := http.NewServeMux(), http.NewServeMux()
	mux.HandleFunc("GET "+adminrpc.KeysPath, func(w http.ResponseWriter, _ *http.Request) { adminrpc.WriteJSON(w, cfg.Keys.Status()) })
	views(mux)
	HandleProfiles(restricted)
	operations(restricted)
	adminrpc.Report.Handle(restricted, func(context.Context, struct{}) (struct{}, error) { return struct{}{}, nil }) // Guard has recorded it
	c := cfg.Layout.Current()
	return ServeHTTP(cfg, c.Endpoint(cfg.Self).Admin, adminrpc.Identify(c, cfg.Self, Guard(cfg, mux, restricted)))
}

// StatusView serves the result of status as JSON at /status, and judges it at /healthz and /readyz.
func StatusView(cfg process.Config, status func() any) func(*http.ServeMux) {
	return func(mux *http.ServeMux) {
		mux.HandleFunc("GET /status", func(w http.ResponseWriter, _ *http.Request) { adminrpc.WriteJSON(w, withCommon(status(), cfg)) })
		handleProbes(mux, status)
	}
}

// common is the part of a status that every process has.
type common struct {
	Running Running           `json:"running"`
	Keys    *certs.Status     `json:"keys,omitempty"`
	Met     []cluster.Process `json:"met,omitempty"` // see process.Acquaintances
	Trail   recorder.Status   `json:"trail,omitzero"`
}

// withCommon adds those fields to a server's status, which spares a collection a second handshake.
func withCommon(status any, cfg process.Config) any {
	var fields map[string]json.RawMessage
	for _, part := range []any{status, common{Running{format.ThisBuild(), cfg.Layout.Current().Format}, cfg.Keys.Status(), cfg.Met.List(), cfg.Trail.Status()}} {
		text, err := json.Marshal(part)
		if err != nil || json.Unmarshal(text, &fields) != nil {
			return status // whose encoding will say what is wrong
		}
	}
	return fields
}

// HandleProfiles serves Go's profiles of this process under /debug/pprof/.
func HandleProfiles(mux *http.ServeMux) {
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/symbol", pprof.Symbol)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
}
