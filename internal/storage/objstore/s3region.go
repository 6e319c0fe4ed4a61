package objstore

import (
	"errors"
	"fmt"
	"net/http"
	"regexp"
)

var (
	fallbackHost = regexp.MustCompile(`(^|\.)s3\.(dualstack\.)?us-east-1\.amazonaws\.com$`)
	signedRegion = regexp.MustCompile(`/\d{8}/([^/]*)/s3/aws4_request`)

	errUnknownRegion = errors.New("this release knows no such region of Amazon's; check its spelling, or use a bucket in another")
)

// checkRegion refuses a request that is meant for one of Amazon's regions and addressed to another.
// The library puts the host of us-east-1 in place of any whose region it does not know, even a configured one, and has no option against that.
func checkRegion(request *http.Request) error {
	signed := signedRegion.FindStringSubmatch(request.Header.Get("Authorization"))
	if signed != nil && signed[1] != "us-east-1" && fallbackHost.MatchString(request.URL.Hostname()) {
		return fmt.Errorf("the region is %.40q, but %w", signed[1], errUnknownRegion)
	}
	return nil
}
