package adminrpc

import (
	"net/http"

	"holdout/internal/cluster"
)

// identityHeader names the process that a request is for, and the one that
// answered. So a process of another cluster that has taken over an address
// neither obeys the request nor is mistaken for ours.
const identityHeader = "Holdout-Process"

func identity(c *cluster.Cluster, p cluster.Process) string { return string(p) + " " + c.FullID() }

// Identify signs a process's answers, and refuses requests meant for another.
func Identify(c *cluster.Cluster, self cluster.Process, next http.Handler) http.Handler {
	own := identity(c, self)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(identityHeader, own)
		if wanted := r.Header.Get(identityHeader); wanted != "" && wanted != own {
			http.Error(w, "this is "+own, http.StatusMisdirectedRequest)
			return
		}
		next.ServeHTTP(w, r)
	})
}
