package gateway

import (
	"sync"
	"time"

	"holdout/internal/gateway/session"
)

const (
	// longStall is about the time in which a running gateway hears of a new file of users.
	longStall = time.Second
	// A log that has been silent for lostAfter has lost its connections, and so will name its file in a hello.
	lostAfter = 3 * time.Second
)

// noteStall tells that the shard has not run since a time.
func (sh *shard) noteStall(began time.Duration) {
	if sh.now-began > longStall {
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

// dropLapsed ends the connections of a user who was removed or reset, if they have commands that waited for a leader.
// A gateway that was down or cut off learns of the change only from the logs, and may have taken those commands long after it.
//
// It must come before the shard sends anything. Any other connection of that user ends at its next command.
func (sh *shard) dropLapsed() {
	if sh.keys == nil || sh.keys.Users() == sh.users {
		return
	}
	before := sh.users
	sh.users = sh.keys.Users()
	for _, p := range sh.pipelines.all() {
		client := p.identity.Load()
		if client != nil && p.waitedForLeader() && before.Find(client.User) != sh.users.Find(client.User) {
			for p.settle(); p.requests.Len() > 0; {
				p.fail(p.requests.First(), "this user was removed or given a new secret while the command waited")
			}
			p.depart(session.Gone) // for those that have been parsed and not yet submitted
		}
	}
}

func (p *pipeline) waitedForLeader() bool {
	sh := p.shard
	return p.requests.Len() > 0 && (sh.writableAt <= sh.unwritableAt || p.requests.First().Came <= max(sh.unwritableAt, sh.recheckUntil))
}
