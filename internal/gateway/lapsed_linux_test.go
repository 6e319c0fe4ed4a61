package gateway

import (
	"errors"
	"sync/atomic"
	"testing"

	"holdout/internal/cluster"
	"holdout/internal/lab/known"
)

func TestACommandThatWaitedForALeaderDoesNotOutliveItsUser(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, d listenerKind) {
		ring := d.server.cfg.Keys
		leaver := d.call()
		leaver.say("INCR n").expect("1")
		resume := d.withoutService()
		leaver.say("INCR n")
		d.awaitWaiting(1)
		if ring == nil { // nobody can be removed
			resume()
			leaver.expect("2")
			return
		}
		filed := ring.Users()
		d.server.shards.each(func(sh *shard) { sh.keys, sh.users = ring, filed })
		d.await("a tick in the outage", func() (seen bool) {
			d.server.shards.each(func(sh *shard) { seen = sh.unwritableAt >= sh.pipelines.all()[0].requests.First().Came })
			return seen
		})

		ring.HeedUsers("ash/log", filed.Without("app"))
		resume()
		d.awaitWaiting(0)

		ring.HeedUsers("ash/log", filed)
		d.await("the user to count again", func() (counts bool) {
			d.server.shards.each(func(sh *shard) { counts = sh.users == ring.Users() })
			return counts
		})
		d.call().say("GET n").expect("1")
	})
}

// The test plays the leader's file itself, and keeps the wait for it from running out.
func TestAStalledGatewayAsksForTheUsersBeforeItSendsAnything(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, d listenerKind) {
		ring, leaver := d.server.cfg.Keys, d.call()
		if ring == nil { // nobody can be removed
			return
		}
		filed, answered := ring.Users(), make(chan struct{})
		d.server.shards.each(func(sh *shard) {
			sh.keys, sh.users = ring, filed
			sh.fetchUsers = func(log cluster.Process) {
				<-answered
				ring.HeedUsers(log, filed.Without("app"))
			}
			sh.now -= 2 * longStall
			sh.recheckFor = testTimeout
		})
		leaver.say("INCR n")
		d.awaitWaiting(1)
		d.server.shards.each(func(sh *shard) { sh.flush() })
		close(answered)
		leaver.expect("-UNAVAILABLE this user was removed...")

		ring.HeedUsers("ash/log", filed)
		d.server.shards.each((*shard).dropLapsed)
		d.call().say("INCR n").expect("1")
	})
}

func TestAStalledGatewayAsksTheFollowersForTheirUsers(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, d listenerKind) {
		ring, client := d.server.cfg.Keys, d.call()
		if ring == nil { // nobody can be removed
			return
		}
		var askedAFollower atomic.Bool
		d.server.shards.each(func(sh *shard) {
			sh.keys, sh.users = ring, ring.Users()
			leader := sh.router.Leader().Log
			sh.fetchUsers = func(log cluster.Process) { askedAFollower.CompareAndSwap(false, leader != "" && log != leader) }
			sh.now -= 2 * longStall
			sh.recheckFor = testTimeout
		})
		client.say("INCR n").expect("1")
		var seen error
		if !askedAFollower.Load() {
			seen = errors.New("no follower was asked")
		}
		known.Bug(t, "stalled-gateway-asks-only-the-leader", "no follower was asked", seen)
	})
}
