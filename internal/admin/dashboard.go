package admin

import (
	_ "embed"
	"html/template"
	"net/http"

	"holdout/internal/operation"
)

//go:embed dashboard.html
var dashboardHTML string

var dashboardPage = template.Must(template.New("dashboard").Parse(dashboardHTML))

// Dashboard serves the cluster's status: at / as a page that refreshes itself,
// and at /status as JSON.
func Dashboard(c *operation.Client) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /status", func(w http.ResponseWriter, r *http.Request) {
		operation.WriteJSON(w, Collect(r.Context(), c))
	})
	mux.HandleFunc("GET /{$}", func(w http.ResponseWriter, r *http.Request) {
		status := Collect(r.Context(), c)
		w.Header().Set("Content-Type", "text/html; charset=utf-8")
		dashboardPage.Execute(w, struct {
			Status
			Facts  string
			Tables []table
		}{status, status.facts(), status.tables()})
	})
	return mux
}
