package gateway

import (
	"errors"
	"strings"
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/lab/known"
	"holdout/internal/wire"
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

// The test plays the logs' files itself, and keeps the wait for them from running out.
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
		ring.HeedUsers("chi/log", filed)
		d.server.shards.each((*shard).dropLapsed)
		d.call().say("INCR n").expect("1")
	})
}

// stall has the gateway wake from a stall that began when it had not heard from the follower for some time.
func (d listenerKind) stall(length, followerSilent time.Duration, fetchUsers func(cluster.Process)) {
	d.server.shards.each(func(sh *shard) {
		sh.keys, sh.fetchUsers, sh.recheckFor = d.server.cfg.Keys, fetchUsers, testTimeout
		sh.users = sh.keys.Users()
		sh.now -= length + followerSilent
		sh.router.Receive("chi/log", &wire.Standing{Term: 1})
		sh.now += followerSilent
	})
}

func TestAStalledGatewayAsksTheFollowersForTheirUsers(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, d listenerKind) {
		ring, leaver := d.server.cfg.Keys, d.call()
		if ring == nil { // nobody can be removed
			return
		}
		newer, answered := ring.Users().Without("app"), make(chan struct{})
		d.stall(2*longStall, 0, func(log cluster.Process) {
			if log == "chi/log" {
				<-answered
				ring.HeedUsers(log, newer)
			}
		})
		before := d.server.snapshot().Counts.Commands
		leaver.say("INCR n")
		d.await("the command", func() bool { return d.server.snapshot().Counts.Commands > before })
		d.server.shards.each(func(sh *shard) { sh.flush() })
		close(answered)
		leaver.expect("-UNAVAILABLE this user was removed...")
	})
}

func TestAStalledGatewayWaitsForNoLogThatItHadLostBefore(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, d listenerKind) {
		client := d.call()
		if d.server.cfg.Keys == nil { // nobody can be removed
			return
		}
		d.stall(2*longStall, 2*lostAfter, func(log cluster.Process) {
			if log == "chi/log" {
				t.Error("it waits for the lost log")
			}
		})
		d.server.shards.each(func(sh *shard) { sh.fetchUsers = func(cluster.Process) {} }) // in case this test really stalls
		client.say("INCR n").expect("1")
	})
}

// Every log has the new file, and its call has yet to be taken.
func TestAGatewayThatStalledBrieflyRefusesARemovedUser(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, d listenerKind) {
		ring, leaver := d.server.cfg.Keys, d.call()
		if ring == nil { // nobody can be removed
			return
		}
		newer := ring.Users().Without("app")
		d.server.shards.each(func(sh *shard) {
			running := sh.fetchUsers
			sh.keys, sh.users, sh.recheckFor = ring, ring.Users(), testTimeout
			sh.fetchUsers = func(log cluster.Process) { ring.HeedUsers(log, newer) }
			sh.noteStall(sh.now - 900*time.Millisecond)
			sh.fetchUsers = running // a real stall of this test must not count
		})
		var seen error
		if reply := leaver.say("INCR n").read(); !strings.HasPrefix(reply, "-") {
			seen = errors.New("the removed user is admitted")
		}
		known.Bug(t, "removed-user-is-admitted", "is admitted", seen)
	})
}
