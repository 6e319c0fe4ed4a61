package operation

import (
	"net/http"
	"strconv"

	"holdout/internal/cluster"
	"holdout/internal/format"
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
		stampVersion(w.Header())
		if wanted := r.Header.Get(identityHeader); wanted != "" && wanted != own {
			http.Error(w, "this is "+own, http.StatusMisdirectedRequest)
			return
		}
		if err := checkVersion(r.Header); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		next.ServeHTTP(w, r)
	})
}

// versionHeader gives the version of format.Admin, in both directions.
const versionHeader = "Holdout-Format"

func stampVersion(h http.Header) { h.Set(versionHeader, strconv.FormatUint(format.Admin.Version, 10)) }

// checkVersion lets pass what names no version: a browser, or a monitor.
func checkVersion(h http.Header) error {
	if h.Get(versionHeader) == "" {
		return nil
	}
	version, _ := strconv.ParseUint(h.Get(versionHeader), 10, 64) // 0 is no version of ours
	return format.Admin.Check(version)
}
