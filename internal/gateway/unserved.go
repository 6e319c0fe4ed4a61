package gateway

import (
	"fmt"
	"net/netip"
	"time"
)

// Failures must go on for unservedAfter to count, and are forgotten unservedFor after the last.
const unservedAfter, unservedFor = time.Second, 2 * time.Second

// unserved judges a gateway by what its clients get, whatever it believes of the
// leader and of itself: it is not writable while small writes fail and none succeeds.
type unserved struct {
	first, last time.Duration // of the failures since the last success
	why         string        // of the last; empty if there is none
}

// noteFailure takes a request, or nil for a client that was turned away. It leaves out costly writes, which may fail while all others go through,
// and the failures of an outage, which has its own reason and may be over at any moment.
func (sh *shard) noteFailure(failed *request, why string) {
	if failed != nil && (!failed.Write || failed.Cost.Fixed > freeBytes || failed.Need.Total > 0) || sh.obstacle() != "" {
		return
	}
	u := &sh.unserved
	if u.why == "" || sh.now-u.last > unservedFor {
		u.first = sh.now
	}
	u.last, u.why = sh.now, why
}

const whyNoConnections = "it has no room for more connections"

func (u unserved) lasts(now time.Duration) bool {
	return u.why != "" && u.last-u.first >= unservedAfter && now-u.last <= unservedFor
}

// takesWrites is the verdict of status, for Sentinel. That judges a lack of connections for each host apart, or one greedy host would move all the others.
func (sh *shard) takesWrites() bool {
	return sh.obstacle() == "" && (!sh.unserved.lasts(sh.now) || sh.unserved.why == whyNoConnections)
}

// whyUnserved is empty unless clients get no writes.
func (sh *shard) whyUnserved() string {
	u := sh.unserved
	if !u.lasts(sh.now) {
		return ""
	}
	type share struct{ connections, bytes int }
	shares, worst := map[netip.Addr]share{}, netip.Addr{}
	for _, p := range sh.pipelines.all() {
		s := share{shares[p.host].connections + 1, shares[p.host].bytes + modestBytes + p.held + p.out.Bytes}
		if shares[p.host] = s; s.bytes >= shares[worst].bytes {
			worst = p.host
		}
	}
	return fmt.Sprintf("its clients get no writes, because %s; %v has the most of it, on %d connections", u.why, worst, shares[worst].connections)
}
