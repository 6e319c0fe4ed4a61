// Package dashboard shows admin.Status as a picture. The page is plain HTML, CSS
// and JavaScript, embedded as it is written, and fetches nothing from elsewhere.
//
// It only looks. The demo adds its buttons with a script of its own.
package dashboard

import (
	"context"
	"embed"
	"html/template"
	"net/http"
	"sync"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/net/adminrpc"
	"holdout/internal/operator/admin"
	"holdout/internal/trail/recorder"
)

// freshFor is how long one collection serves all viewers, so that their number
// does not matter to the cluster. With no viewer, nothing is collected.
const freshFor = 400 * time.Millisecond

// policy lets the page use nothing but its own files. Much of its text comes from other processes.
const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; frame-ancestors 'none'"

var (
	//go:embed assets
	assets embed.FS
	//go:embed page.html
	pageText string
	page     = template.Must(template.New("page").Parse(pageText))
)

// Options say what a dashboard shows.
type Options struct {
	// Client reaches the cluster as it is laid out at the time of the call.
	Client func() *adminrpc.Client
	// Script and Style are the paths of an extension, if there is one: see extend in assets/page.js.
	Script, Style string
	// Trail records each search. If it is nil, a gateway does.
	Trail *recorder.Recorder
}

// Handle serves the page at /, under /cluster what it shows, and the search for accounts and ids at /ledger.
func Handle(mux *http.ServeMux, options Options) {
	status := shared(func(ctx context.Context) admin.Status { return admin.Collect(ctx, options.Client()) })
	history := shared(func(ctx context.Context) any { return admin.History(ctx, options.Client()) })
	traffic := shared(func(ctx context.Context) any { return recent(ctx, options.Client()) })
	mux.Handle("GET /assets/", http.FileServerFS(assets))
	mux.HandleFunc("GET /{$}", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "text/html; charset=utf-8")
		w.Header().Set("Content-Security-Policy", policy)
		page.Execute(w, struct { // fails only if the viewer has left
			Options
			Status admin.Status
		}{options, status()})
	})
	mux.HandleFunc("GET /ledger", func(w http.ResponseWriter, r *http.Request) { serveLedger(w, r, options.Client(), options.Trail) })
	mux.HandleFunc("GET /cluster", func(w http.ResponseWriter, _ *http.Request) {
		s := status()
		adminrpc.WriteJSON(w, struct {
			Headline    string `json:"headline"`
			Explanation string `json:"explanation"`
			Upkeep      string `json:"upkeep"`
			admin.Status
		}{s.Headline(), s.Explanation(), s.Upkeep(), s})
	})
	mux.HandleFunc("GET /cluster/history", func(w http.ResponseWriter, _ *http.Request) { adminrpc.WriteJSON(w, history()) })
	mux.HandleFunc("GET /cluster/recent", func(w http.ResponseWriter, _ *http.Request) { adminrpc.WriteJSON(w, traffic()) })
	mux.HandleFunc("GET /cluster/targets", func(w http.ResponseWriter, _ *http.Request) {
		adminrpc.WriteJSON(w, targets(options.Client().Cluster))
	})
}

// shared lets callers that come close together share one collection.
func shared[T any](collect func(context.Context) T) func() T {
	var mu sync.Mutex
	var last T
	var ended time.Time
	return func() T {
		mu.Lock()
		defer mu.Unlock()
		if time.Since(ended) > freshFor {
			last = collect(context.Background()) // bounded, and not to be cut short by one viewer's leaving
			ended = time.Now()
		}
		return last
	}
}

// target is an entry of Prometheus's HTTP service discovery.
type target struct {
	Targets []string          `json:"targets"`
	Labels  map[string]string `json:"labels"`
}

// targets carry the names that alerts need when a process is not there to give them.
func targets(c *cluster.Cluster) (list []target) {
	for _, p := range c.Processes() {
		list = append(list, target{[]string{c.Endpoint(p).Admin}, map[string]string{"cluster": c.Name, "process": string(p)}})
	}
	return list
}
