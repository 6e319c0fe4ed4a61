package gateway

import (
	"sync"
	"time"

	"holdout/internal/format"
)

// A log turns away a gateway that has missed a file of users only from format.Fifth on: see upstream/users.go.
// Until then a gateway that wakes from a stall must ask for itself, so this file goes when format.Fourth no longer runs.

const (
	// longStall is about the time in which a running gateway hears of a new file of users.
	longStall = time.Second
	// A log that has been silent for lostAfter has lost its connections, and so will name its file in a hello.
	lostAfter = 3 * time.Second
)

// noteStall tells that the shard has not run since a time.
func (sh *shard) noteStall(began time.Duration) {
	if sh.now-began > longStall && sh.layout.Current().Format < format.Fifth {
		sh.recheckUsers(began)
	}
}

// recheckUsers follows a stall that the gateway's connections may have survived, so that no log's hello will tell of a missed file.
// Any log may be the only one with that file. The shard sends nothing until each has shown its own, or has taken too long.
// It leaves out those that were lost before the stall began, or a dead site would prolong every stall.
func (sh *shard) recheckUsers(began time.Duration) {
	logs := sh.router.LogsHeardSince(began - lostAfter)
	if sh.keys == nil || len(logs) == 0 {
		return
	}
	until := sh.now + sh.recheckFor
	sh.recheckUntil = until
	fetch := sh.fetchUsers
	askAll := func() {
		var asking sync.WaitGroup
		for _, log := range logs {
			asking.Go(func() { fetch(log) })
		}
		asking.Wait()
	}
	sh.Aside(true, askAll, func() {
		if sh.recheckUntil == until { // or else it has stalled again
			sh.recheckUntil = sh.now
			sh.Wake()
		}
	})
}
