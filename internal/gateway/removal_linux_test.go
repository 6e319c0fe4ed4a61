package gateway

import (
	"bytes"
	"errors"
	"regexp"
	"strings"
	"testing"
	"time"

	"holdout/internal/auth/certs"
	"holdout/internal/auth/users"
	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/format"
	"holdout/internal/lab/known"
	"holdout/internal/wire"
)

const loginLapsed = "-NOAUTH this user was removed..."

// removal is a gateway whose file of users has app, who is about to be removed, and stayer.
type removal struct {
	listenerKind
	ring           *certs.Ring
	newer          *users.List
	leaver, stayer caller
}

func newRemoval(t *testing.T, active format.Version) removal {
	d := removal{listenerKind: withTLS(t, active)}
	d.ring = d.server.cfg.Keys
	d.newer = d.ring.Users().Without("app")
	d.server.shards.each(func(sh *shard) { sh.keys, sh.upstream.Keys, sh.fetchUsers = d.ring, d.ring, func(cluster.Process) {} })
	d.do(func() { d.executor.Activate(active) })
	d.leaver, d.stayer = d.call(), d.call()
	d.stayer.say("AUTH stayer "+testSecret, "OPEN a 9", "OPEN b 0").expect("OK", "1", "1")
	return d
}

// removeAtLeader gives the new file to the leader alone. No call of a log's tells the gateway.
func (d removal) removeAtLeader() { d.do(func() { d.users = d.newer }) }

func TestAGatewayThatMissedTheFileRefusesEveryCommandOfARemovedUser(t *testing.T) {
	for _, commands := range [][]string{
		{"INCR n"}, {"TRANSFER t a b 1"}, {"SET n " + strings.Repeat("x", 100<<10)}, {"MULTI", "INCR n", "EXEC"}, {"EVAL return(redis.call('INCR',KEYS[1])) 1 n"},
		{"GET n"}, {"BALANCE a", "BALANCE b"}, {"READONLY", "GET n"}, {"WATCH n"}, {"SCAN 0"}, {"DBSIZE"}, {"ACCOUNTS 0"},
		{"STATEMENT a"}, {"XRANGE postings - +"}, {"XREAD BLOCK 0 STREAMS postings $"},
	} {
		t.Run(strings.Fields(commands[len(commands)-1])[0], func(t *testing.T) {
			d := newRemoval(t, format.Fifth)
			d.removeAtLeader()
			d.leaver.say(commands...)
			for _, command := range commands {
				switch {
				case command == "MULTI", command == "READONLY":
					d.leaver.expect("OK")
				case command == "INCR n" && len(commands) > 1:
					d.leaver.expect("QUEUED")
				default:
					d.leaver.expect(loginLapsed)
				}
			}
			d.stayer.say("GET n", "BALANCE b").expect("nil", "[[0 0]]")
		})
	}
}

func TestABlockedReaderGetsNoPostingFromAfterItsRemoval(t *testing.T) {
	d := newRemoval(t, format.Fifth)
	d.leaver.say("XREAD BLOCK 0 STREAMS postings $")
	d.await("the reader to block", func() bool { return d.server.sessions.Feed.Blocked() == 1 })
	d.removeAtLeader()
	d.stayer.say("TRANSFER t a b 1").expect("8")
	d.leaver.expect(loginLapsed)
}

// The reader asks the cluster nothing itself: the gateway's own poll brings the file, and then the posting.
func TestTheCacheOfPostingsServesNoUserWhoWasRemovedMeanwhile(t *testing.T) {
	d := newRemoval(t, format.Fifth)
	cursors := regexp.MustCompile(`\d{13}-\d+`).FindAllString(d.leaver.say("XREAD STREAMS postings 0-0").read(), -1)
	d.do(func() {
		elsewhere, err := engine.Parse(bytes.Fields([]byte("TRANSFER t a b 1")))
		must(t, err)
		d.users = d.newer
		d.executor.Run(elsewhere)
		d.history.add(d.executor.Finish())
	})
	d.leaver.say("XREAD BLOCK 0 STREAMS postings " + cursors[len(cursors)-1]).expect(loginLapsed)
}

func TestARemovedUsersRetryDoesNotTakeAnothersReply(t *testing.T) {
	d := newRemoval(t, format.Fifth)
	d.direct(every[*wire.Replies](hold))
	d.stayer.say("TRANSFER t a b 1")
	d.await("the original to be listed", func() bool { return d.server.shards.upstream.Originals.Len() == 1 })
	d.leaver.say("TRANSFER t a b 1")
	d.awaitWaiting(2)
	d.ring.HeedUsers("ash/log", d.newer)
	d.release()
	d.stayer.expect("8")
	d.leaver.expect(loginLapsed)
}

func TestABatchThatIsTurnedAwayLosesOnlyTheRemovedUsersCommands(t *testing.T) {
	d := newRemoval(t, format.Fifth)
	resume := d.withoutService()
	d.leaver.say("INCRBY n 100", "AUTH stayer "+testSecret, "INCR m")
	d.stayer.say("INCR n", "TRANSFER t a b 1", "INCR n")
	d.awaitWaiting(6)
	d.removeAtLeader()
	resume()
	d.stayer.expect("1", "8", "2")
	d.leaver.expect(loginLapsed, "OK", "1")
}

func TestABatchThatRanBeforeARemovalKeepsItsReplies(t *testing.T) {
	d := newRemoval(t, format.Fifth)
	d.direct(func(p parcel) fate {
		if _, ok := p.message.(*wire.Replies); ok && d.users == nil {
			if d.history.at(d.history.last(), []byte{engine.NamespaceKey, 'n'}) != nil {
				d.users = d.newer
				return drop
			}
		}
		return pass
	})
	d.leaver.say("INCR n").expect("1")
	if len(seen[*wire.Users](d.world)) == 0 {
		t.Error("the repeat was not turned away")
	}
	d.stayer.say("GET n").expect("1")
}

func TestACommandThatWaitedForALeaderDoesNotOutliveItsUser(t *testing.T) {
	d := newRemoval(t, format.Fourth)
	d.leaver.say("INCR n").expect("1")
	resume := d.withoutService()
	d.leaver.say("INCR n")
	d.awaitWaiting(1)
	d.ring.HeedUsers("ash/log", d.newer)
	resume()
	d.leaver.expect(loginLapsed)
	d.stayer.say("GET n").expect("1")
	for _, batch := range seen[*wire.Batch](d.world) {
		if batch.Users != 0 {
			t.Fatal("a batch names its file before the format allows that")
		}
	}
}

// Every log has the new file, and its call has yet to be taken.
func TestAGatewayThatStalledBrieflyRefusesARemovedUser(t *testing.T) {
	d := newRemoval(t, format.Fifth)
	d.removeAtLeader()
	d.server.shards.each(func(sh *shard) { sh.noteStall(sh.now - 900*time.Millisecond) })
	d.leaver.say("INCR n").expect(loginLapsed)
	d.stayer.say("GET n").expect("nil")
}

// A leader in format 8 is not told which file admitted a command, and so short a stall looks like none.
func TestInFormat8AGatewayThatStalledBrieflyRefusesARemovedUser(t *testing.T) {
	d := newRemoval(t, format.Fourth)
	d.server.shards.each(func(sh *shard) {
		running := sh.fetchUsers
		sh.fetchUsers, sh.recheckFor = func(log cluster.Process) { d.ring.HeedUsers(log, d.newer) }, testTimeout
		sh.noteStall(sh.now - 900*time.Millisecond)
		sh.fetchUsers = running // a real stall of this test must not count
	})
	var seen error
	if reply := d.leaver.say("INCR n").read(); !strings.HasPrefix(reply, "-") {
		seen = errors.New("the removed user is admitted")
	}
	known.Limit(t, "removed-user-is-admitted", "is admitted", seen)
}

// stall has the gateway wake from a stall that began when it had not heard from the follower for some time.
// The wait for the logs' files does not run out.
func (d removal) stall(length, followerSilent time.Duration, fetchUsers func(cluster.Process)) {
	d.server.shards.each(func(sh *shard) {
		sh.fetchUsers, sh.recheckFor = fetchUsers, testTimeout
		sh.now -= length + followerSilent
		sh.router.Receive("chi/log", &wire.Standing{Term: 1})
		sh.now += followerSilent
	})
}

func TestInFormat8AStalledGatewayAsksEveryLogForItsUsersBeforeItSendsAnything(t *testing.T) {
	for _, withFile := range []cluster.Process{"ash/log", "chi/log"} {
		d, answered := newRemoval(t, format.Fourth), make(chan struct{})
		d.stall(2*longStall, 0, func(log cluster.Process) {
			if log == withFile {
				<-answered
				d.ring.HeedUsers(log, d.newer)
			}
		})
		d.leaver.say("INCR n")
		d.awaitWaiting(1)
		d.server.shards.each(func(sh *shard) { sh.flush() })
		close(answered)
		d.leaver.expect(loginLapsed)
		d.stayer.say("INCR n").expect("1")
	}
}

func TestAStalledGatewayWaitsForNoLogThatItHadLostBefore(t *testing.T) {
	d := newRemoval(t, format.Fourth)
	d.stall(2*longStall, 2*lostAfter, func(log cluster.Process) {
		if log == "chi/log" {
			t.Error("it waits for the lost log")
		}
	})
	d.server.shards.each(func(sh *shard) { sh.fetchUsers = func(cluster.Process) {} }) // in case this test really stalls
	d.stayer.say("INCR n").expect("1")
}
