package operation

import (
	"net/http"
	"strconv"

	"holdout/internal/format"
)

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
