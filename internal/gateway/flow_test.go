package gateway

import (
	"fmt"
	"io"
	"strconv"
	"strings"
	"testing"
	"time"

	"holdout/internal/engine"
	"holdout/internal/gateway/session"
	"holdout/internal/gateway/upstream"
	"holdout/internal/wire"
)

func TestLongPipelineWrittenBeforeAnyReplyIsRead(t *testing.T) {
	const count = 100_000
	c := newWorld(t).connect()
	c.write(strings.Repeat(frames("INCR n", "GET n"), count/2))
	for n := 1; n <= count/2; n++ {
		c.expect(strconv.Itoa(n), strconv.Itoa(n))
	}
}

func TestClientThatDoesNotReadStallsOnlyItself(t *testing.T) {
	const limit, count = 1 << 20, 1000
	w := newWorld(t, func(l *limits) { l.unsentEach = limit })
	other, value := w.connect(), strings.Repeat("v", 64<<10)
	other.send("SET big " + value).expect("OK")
	slow := w.connect()
	slow.write(strings.Repeat(frames("GET big"), count))
	w.await("the stall", func() bool { return w.server.Status().UnsentBytes >= limit })
	for n := 1; n <= 50; n++ {
		other.send("INCR n", "STRLEN big").expect(strconv.Itoa(n), "65536")
		if unsent := w.server.Status().UnsentBytes; unsent > 3*limit {
			t.Fatalf("%d bytes are kept for the slow client", unsent)
		}
	}
	for range count {
		slow.expect(value)
	}
}

// A large reply waits unrendered, and each of its items takes 64 bytes, however short.
func TestUnreadRepliesCountTheirItems(t *testing.T) {
	const items = 3 * engine.MaxWeight
	w := newWorld(t, func(l *limits) { l.unsentEach = 1 << 20 })
	slow := w.connect()
	slow.send("OPEN a 9000000000000000000").expect("1")
	go slow.socket.Write([]byte(strings.Repeat(frames("BALANCE"+strings.Repeat(" a", engine.MaxWeight)), 60))) // more than its socket takes
	w.await("a reply to count in full", func() bool { return w.server.Status().UnsentBytes >= 64*items })
}

func TestLargeReadsBehindAWriteDoNotFillTheLog(t *testing.T) {
	const limit = 1 << 20
	w := newWorld(t, func(l *limits) { l.unsentEach = limit })
	other := w.connect()
	other.send("SET big " + strings.Repeat("v", 256<<10)).expect("OK")
	w.direct(every[*wire.Batch](hold))
	w.connect().write(frames("SET k v") + strings.Repeat(frames("GET big"), 3000))
	w.awaitWaiting(3001)
	other.send("INCR n")
	w.awaitWaiting(3002)
	w.release()
	other.expect("1")
	logged := 0
	for _, m := range seen[*wire.Replies](w) {
		logged += engine.Array(m.Replies...).Size()
	}
	if logged > 16<<20 {
		t.Fatalf("another client's write waited behind %d bytes of replies", logged)
	}
}

func TestWorstReaderIsClosedWhenRepliesFillTheGateway(t *testing.T) {
	w := newWorld(t, func(l *limits) { l.unsentEach, l.unsentInAll = 1<<30, 1<<20 })
	other, slow := w.connect(), w.connect()
	flood := frames("ECHO " + strings.Repeat("v", 64<<10))
	for w.server.Status().Counts.Evictions == 0 {
		io.WriteString(slow.socket, flood) // fails once it is closed
	}
	other.send("INCR n").expect("1")
	w.await("the connection to go", func() bool { return w.server.Status().Connections == 1 })
}

func TestOverloadIsRefusedAtOnceAndForGood(t *testing.T) {
	const room = 100
	w := newWorld(t, func(l *limits) { l.heldInAll = room * (session.RequestBytes + 16) })
	w.direct(every[*wire.Batch](hold))
	flooder := w.connect()
	flooder.write(strings.Repeat(frames("INCR n"), 2*room))
	w.awaitWaiting(2 * room)
	w.connect().send("INCR n", "PING").expect("-UNAVAILABLE overload...", "PONG")
	w.release()
	taken := 0
	for range 2 * room {
		if !strings.HasPrefix(flooder.read(), "-UNAVAILABLE overload") {
			taken++
		}
	}
	if flooder.send("GET n").expect(strconv.Itoa(taken)); taken < room || taken == 2*room {
		t.Fatalf("%d of %d were taken, with room for %d", taken, 2*room, room)
	}
}

func TestOutageMeetsDeadlinesBeyondTheUsualQueue(t *testing.T) {
	const count = 2 * maxQueued
	w := newWorld(t)
	w.direct(func(parcel) fate { return drop })
	c := w.connect()
	c.write(strings.Repeat("GET k\n", count))
	w.awaitWaiting(count)
	w.passDeadline()
	for range count {
		c.expect("-UNAVAILABLE no safe leader...")
	}
}

func TestStalledLargeCommandsLeaveRoomForSmallOnes(t *testing.T) {
	w := newWorld(t, func(l *limits) { l.assembling = 1 << 20 })
	hog, other, large := w.connect(), w.connect(), "SET k "+strings.Repeat("v", 1<<19)
	hog.write(fmt.Sprintf("*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$%d\r\n", 1<<20))
	w.await("the hog's share", func() bool { return w.server.sessions.Memory.Large.Load() > 0 })
	other.send(large, "SET k v").expect("-UNAVAILABLE overload...", "OK")
	hog.socket.Close()
	w.await("the share's return", func() bool { return w.server.sessions.Memory.Large.Load() == 0 })
	other.send(large).expect("OK")
	other.send("MULTI", large, large, large, "EXEC").expect("OK", "QUEUED", "QUEUED", "-UNAVAILABLE overload...", "-EXECABORT...")
}

// A pipeline goes on after a refusal, so its EXEC must not run as if nothing were watched.
func TestExecFailsIfItsWatchWasTooLargeToRead(t *testing.T) {
	w := newWorld(t, func(l *limits) { l.assembling = 0 })
	for refusal, keys := range map[string]string{
		"-UNAVAILABLE overload...": strings.Repeat(" "+strings.Repeat("k", 1000), 100),
		"-ERR an argument of...":   " " + strings.Repeat("k", 1<<20+1),
	} {
		c := w.connect().send("WATCH k"+keys, "MULTI", "SET k v", "EXEC", "GET k")
		c.expect(refusal, "OK", "QUEUED", "nil", "nil")
	}
}

// Were a MULTI refused, the commands behind it would run one by one, and unwatched.
func TestMultiAndExecNeedNoMemory(t *testing.T) {
	w := newWorld(t, func(l *limits) { l.assembling = 1 << 20 })
	watch := "WATCH k"
	for i := range 100 {
		watch += fmt.Sprintf(" %01000d", i)
	}
	c := w.connect()
	c.send(watch, "PING").expect("OK", "PONG")
	w.connect().send("SET k changed").expect("OK")
	w.server.sessions.Memory.Large.Add(2 << 20) // as if other clients had taken all the rest, and the reserve
	defer w.server.sessions.Memory.Large.Add(-2 << 20)
	c.send("MULTI", "SET k v", "EXEC", "GET k").expect("OK", "-UNAVAILABLE overload...", "-EXECABORT...", "changed")
}

func TestConnectionsAreLimited(t *testing.T) {
	w := newWorld(t, func(l *limits) { l.connections = 1 })
	first := w.connect()
	first.send("PING").expect("PONG")
	w.connect().expect("-ERR max number of clients reached")
	first.socket.Close()
	w.await("the connection to go", func() bool { return w.server.Status().Connections == 0 })
	w.connect().send("PING").expect("PONG")
}

func TestAWriteThatCannotBeAnsweredInTimeIsNotSent(t *testing.T) {
	sh := newBareShard(t)
	sh.now, sh.stopBy = 7*time.Second, time.Hour
	for trip, want := range map[time.Duration]bool{50 * time.Millisecond: false, 2 * time.Second: true} {
		if sh.router.Stream.RoundTrip.Smoothed = trip; sh.late(&request{Request: session.Request{Call: upstream.Call{Write: true, Deadline: sh.deadline}}}) != want {
			t.Errorf("with 3 s left and round trips of %v, giving up is %v", trip, !want)
		}
	}
}
