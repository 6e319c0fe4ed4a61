package gateway

import (
	"time"

	"holdout/internal/gateway/session"
)

// longStall is about the time in which a running gateway hears of a new file of users.
const longStall = time.Second

// recheckUsers follows a stall that the gateway's connections may have survived, so that no log's hello will tell of a missed file.
// The shard sends nothing until the leader has shown its file, or has taken too long.
func (sh *shard) recheckUsers() {
	leader := sh.router.Leader()
	if sh.keys == nil || !leader.Known() {
		return
	}
	until := sh.now + sh.recheckFor
	sh.recheckUntil = until
	sh.Aside(true, func() { sh.fetchUsers(leader.Log) }, func() {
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
