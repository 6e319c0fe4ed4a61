package demo

import (
	"embed"
	"net/http"

	"holdout/internal/net/adminrpc"
	"holdout/internal/operator/admin"
	"holdout/internal/operator/admin/dashboard"
)

//go:embed controls
var controls embed.FS

// dashboard is the one that every cluster has, with buttons that only a demo has.
func (d *Demo) dashboard() *http.ServeMux {
	mux := http.NewServeMux()
	dashboard.Handle(mux, dashboard.Options{Client: d.Operator, Script: "/controls/controls.js", Style: "/controls/controls.css"})
	mux.Handle("GET /controls/", http.FileServerFS(controls))
	mux.HandleFunc("GET /status", func(w http.ResponseWriter, r *http.Request) {
		adminrpc.WriteJSON(w, admin.Collect(r.Context(), d.Operator()))
	})
	mux.HandleFunc("GET /demo", func(w http.ResponseWriter, _ *http.Request) {
		adminrpc.WriteJSON(w, struct {
			Cluster string       `json:"cluster"` // for clusterHeader
			Load    trafficState `json:"load"`
		}{d.Cluster().ID, d.traffic.current()})
	})
	return mux
}

func (d *Demo) handleLoad(mux *http.ServeMux) {
	mux.Handle("POST /load/start", d.forThisDemo(func(http.ResponseWriter, *http.Request) {
		_, access := firstAdmin(d.options.Dir)
		d.traffic.start(d.Cluster(), access)
	}))
	mux.Handle("POST /load/stop", d.forThisDemo(func(http.ResponseWriter, *http.Request) { d.traffic.stop() }))
}
