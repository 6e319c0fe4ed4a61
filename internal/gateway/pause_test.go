package gateway

import (
	"errors"
	"net"
	"strings"
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/engine/logclock"
	"holdout/internal/gateway/session"
	"holdout/internal/gateway/upstream"
	"holdout/internal/lab/known"
	"holdout/internal/voting/protocol"
	"holdout/internal/voting/recovery"
	"holdout/internal/wire"
)

func (w *world) retention() time.Duration { return w.layout.Settings.IDRetention }

func (w *world) awaitWoken() {
	w.await("the gateway to have woken", func() bool { return w.server.shards.pauses.Past() > 0 })
}

// A client that has not closed its connection, as behind a balancer, may have paid elsewhere all the same.
func TestAFrozenGatewayRunsNothingThatItFindsOnWaking(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	old := w.connect()
	old.send("PING").expect("PONG")
	sh := w.server.shards.all[0]
	sh.lock()
	w.clock.jump(w.retention())
	old.send("INCR n")
	unaccepted := w.connect().send("INCR n")
	sh.unlock()
	old.expect("-UNAVAILABLE the gateway was frozen...")
	unaccepted.expect("-UNAVAILABLE the gateway was frozen...")
	w.awaitWoken()
	time.Sleep(session.ClosedLate)
	old.send("INCR n").expect("1")
	w.connect().send("INCR n").expect("2")
}

// Its own clock shows nothing. The first write is lost with its stream, and the second must not go in the next.
func TestAGatewayWhoseClockWasFrozenTooLearnsItFromTheLog(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	c := w.connect()
	w.direct(every[*wire.Register](hold))
	w.do(func() {
		w.idle = w.retention()
		w.forgetStreams()
	})
	c.send("INCR n").expect("-UNKNOWN...")
	c.send("INCR n")
	w.awaitWaiting(1)
	w.release()
	c.expect("-UNAVAILABLE the gateway was frozen...")
	w.awaitWoken()
	time.Sleep(session.ClosedLate)
	c.send("INCR n").expect("1")
}

func TestAShortFreezeCostsNoWrite(t *testing.T) {
	w := newWorld(t)
	w.clock.jump(w.retention() / 4)
	w.connect().send("INCR n").expect("1")
}

// passUnnoticed moves the log's time on, and leaves the gateway's clock where it is.
func (w *world) passUnnoticed(d time.Duration) {
	w.do(func() {
		w.executor.Advance(w.executor.Time() + engine.Time(d))
		w.history.add(w.executor.Finish())
		w.forgetStreams()
	})
}

// The first heavy command gets a stream of its own, which has no older one that could have been forgotten.
func TestAFirstHeavyCommandDoesNotOutliveAFrozenClock(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	c := w.connect()
	w.passUnnoticed(w.retention())
	c.send("SET k " + strings.Repeat("x", 2*upstream.HeavyBytes)).expect("-UNAVAILABLE the gateway was frozen...")
}

// A clock that has run fast is ahead by more than it then misses.
func TestAClockThatWasAheadHidesNoFreeze(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.clock.jump(w.retention())
	w.awaitWoken()
	c := w.connect()
	c.send("INCR n").expect("1")
	w.direct(every[*wire.Register](hold))
	w.passUnnoticed(w.retention())
	c.send("INCR n").expect("-UN...")
	c.send("INCR n")
	w.awaitWaiting(1)
	w.release()
	c.expect("-UNAVAILABLE the gateway was frozen...")
}

// The gateway is awake, and its client has not closed, but may have paid elsewhere all the same.
func TestNoCommandWaitsUntilItsIdMayBeForgotten(t *testing.T) {
	const retention = 80 * time.Second
	w := newWorldWith(t, 1, func(s *cluster.Settings) { s.IDRetention = retention }, func(*Server) {})
	if w.server.shards.deadline >= retention {
		t.Errorf("a command may wait for %v", w.server.shards.deadline)
	}
}

// tellTime has the leader tell the log's time, as it does all the time.
func (w *world) tellTime() {
	var now engine.Time
	w.do(func() { now = w.executor.Time() })
	w.server.shards.receive("ash/log", wire.Encode(&wire.AskTime{Run: 1, Tied: now}))
}

// The heavy stream is new, so it cannot be forgotten, and the two clocks have come as far since the last was registered.
func TestAClockThatWasAheadHidesNoFreezeFromANewStream(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.connect().send("INCR n").expect("1")
	w.tellTime()
	w.clock.jump(w.retention())
	w.awaitWoken()
	c := w.connect()
	c.send("INCR n").expect("2")
	w.passUnnoticed(w.retention())
	c.send("SET k " + strings.Repeat("x", 2*upstream.HeavyBytes)).expect("-UNAVAILABLE the gateway was frozen...")
}

func startLeaderless(t *testing.T, shutFor time.Duration) *world {
	return startWorld(t, "", 1, func(*cluster.Settings) {}, func(*Server) {}, func(l *limits) { l.shutFor = shutFor })
}

func (w *world) elect() {
	w.do(func() { w.leader = "ash/log" })
	w.await("a writable gateway", func() bool { return w.server.Status().Writable })
}

// Such a pause leaves no sign, so this start, which had none, must be treated alike.
func TestWhatCameBeforeTheFirstLeaderWasHeardNeverRuns(t *testing.T) {
	t.Parallel()
	w := startLeaderless(t, 0)
	w.await("an open port", w.server.shards.listening.Load)
	idle, old := w.connect(), w.connect().send("INCR n")
	idle.send("PING").expect("PONG")
	w.awaitWaiting(1)
	w.elect()
	old.expect("-UNAVAILABLE the gateway was frozen...")
	time.Sleep(session.ClosedLate)
	idle.send("INCR n").expect("1")
	old.send("INCR n").expect("2")
	w.connect().send("INCR n").expect("3")
}

// Clients are promised a pause, and not an error. But a time that is old, or is told only after a command has come, cannot date that.
func TestAGatewayOnAnEmptyFolderRidesOutTheOutage(t *testing.T) {
	t.Parallel()
	const refusal = "-UNAVAILABLE the gateway was frozen..."
	for _, c := range []struct {
		age  time.Duration // of the time that a log tells while the port is shut
		want string
	}{{time.Minute, "1"}, {1000 * time.Hour, refusal}} {
		tell := func(s *Server, age time.Duration) {
			s.shards.receive("chi/log", wire.Encode(&wire.Standing{Term: 1, Reached: uint64(logclock.TimeOf(time.Now().Add(-age)))}))
		}
		w := startWorld(t, "", 1, func(*cluster.Settings) {}, func(s *Server) { tell(s, c.age) }, func(l *limits) { l.shutFor = 0 })
		w.await("an open port", w.server.shards.listening.Load)
		client := w.connect().send("INCR n")
		w.awaitWaiting(1)
		tell(w.server, 0)
		w.elect()
		client.expect(c.want)
	}
}

func TestAGatewayOnAnEmptyFolderThatReachesNoLogRidesOutTheOutage(t *testing.T) {
	t.Parallel()
	w := startLeaderless(t, 0)
	w.await("an open port", w.server.shards.listening.Load)
	c := w.connect().send("INCR n")
	w.awaitWaiting(1)
	w.elect()
	var seen error
	if reply := c.read(); reply != "1" {
		seen = errors.New(reply)
	}
	known.Bug(t, "empty-gateway-refuses", "UNAVAILABLE the gateway was frozen or without a leader", seen)
}

// Its time of day has no say, even if it is far behind the log's time.
func TestAGatewayThatStartsInAFailoverRefusesNoCommand(t *testing.T) {
	t.Parallel()
	w := startLeaderless(t, testTimeout)
	w.passUnnoticed(w.retention())
	if early, err := net.Dial("tcp", w.address); err == nil {
		early.Close()
		t.Error("it listens before it can date a command")
	}
	w.elect()
	w.connect().send("INCR n").expect("1")
	if pauses := w.server.shards.pauses.Past(); pauses != 0 {
		t.Errorf("it has counted %d freezes", pauses)
	}
}

// restartLeaderless starts another gateway on the same data directory, once the first has let go of it.
func (w *world) restartLeaderless() {
	w.await("the log's time to be kept", func() bool { return w.server.dir.Hint(w.server.era) != 0 })
	w.stop()
	w.do(func() { w.leader = "" })
	var next *Server
	w.await("the folder", func() bool {
		next, _ = open(w.server.cfg, 1, w.server.limits)
		return next != nil
	})
	w.start(next)
	w.await("an open port", next.shards.listening.Load)
}

// As when the whole cluster restarts, and the gateway is the first to return.
func TestARestartedGatewayListensAtOnceAndRidesOutTheOutage(t *testing.T) {
	t.Parallel()
	w := newWorld(t, func(l *limits) { l.shutFor = 2 * testTimeout })
	w.restartLeaderless()
	c := w.connect().send("INCR n")
	w.awaitWaiting(1)
	w.elect()
	c.expect("1")
}

// Its time of day says that what it has kept is recent, as it would if it was ahead and then frozen.
func TestAKeptTimeThatIsOldDatesNoCommand(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.restartLeaderless()
	c := w.connect().send("INCR n")
	w.awaitWaiting(1)
	w.passUnnoticed(w.retention())
	w.elect()
	c.expect("-UNAVAILABLE the gateway was frozen...")
}

// A recovery may have taken the log's time back by as much as a pause then lasts.
func TestATimeKeptBeforeARecoveryDatesNoCommand(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.await("the log's time to be kept", func() bool { return w.server.dir.Hint(w.server.era) != 0 })
	w.stop()
	layout := w.server.cfg.Layout.Current()
	founder := layout.Sites[0].Host
	cfg := w.server.cfg
	cfg.Layout = cluster.NewLive(layout.InEra(recovery.Era{Number: recovery.NumberAfter(0, time.Time{}, founder), Founder: protocol.ID(founder)}))
	var next *Server
	w.await("the folder", func() bool {
		next, _ = open(cfg, 1, w.server.limits)
		return next != nil
	})
	if next.shards.pauses.Kept != 0 {
		t.Error("it would date commands by the old era's time")
	}
	w.start(next)
}

func TestAGatewayThatDoesNotListenYetSaysSo(t *testing.T) {
	t.Parallel()
	w := startLeaderless(t, testTimeout)
	if !w.server.Status().Starting || w.server.health().Accepting {
		t.Error("its port is shut, and a script or a Sentinel would send clients there")
	}
	if w.elect(); w.server.Status().Starting || !w.server.health().Accepting {
		t.Error("it serves, and says that it does not")
	}
}

// No leader tells its time unasked. The clock gains in steps that each pass for a short pause.
func TestAClockThatHasGainedHidesNoFreezeBeforeTheSecondFormat(t *testing.T) {
	for name, command := range map[string]string{"light": "INCR n", "heavy": "SET k " + strings.Repeat("x", 2*upstream.HeavyBytes)} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t)
			for range 4 {
				w.clock.jump(w.retention() / 4)
				w.connect().send("SET k 1").expect("OK")
			}
			c := w.connect()
			if name == "light" { // it was cut off first, so that its stream was not lost sooner than it could be
				w.direct(every[*wire.Batch](hold))
				w.clock.jump(engine.StreamSilence(w.retention()))
				c.send(command)
				w.awaitWaiting(1)
				w.passUnnoticed(w.retention())
				w.release()
			} else {
				w.passUnnoticed(w.retention())
				c.send(command)
			}
			c.expect("-UNAVAILABLE the gateway was frozen...")
		})
	}
}

// A stream is then forgotten within seconds.
func TestUnderAShortRetentionSilenceCostsNoWrite(t *testing.T) {
	const retention = 12 * time.Second
	w := newWorldWith(t, 1, func(s *cluster.Settings) { s.IDRetention = retention }, func(*Server) {})
	if s := w.server.shards; s.deadline+s.pauses.Limit > retention {
		t.Errorf("a command may wait for %v, and be frozen for %v", s.deadline, s.pauses.Limit)
	}
	w.connect().send("INCR n").expect("1")
	w.server.shards.each(func(sh *shard) {
		w.do(w.forgetStreams)
		for range 2 { // in steps, so that it is not taken for a pause
			w.clock.jump(engine.StreamSilence(retention) / 2)
			sh.pauses.Check(w.clock.Monotonic())
		}
	})
	w.connect().send("INCR n").expect("2")
}

// As after an outage: the batch ran before it, and so its answer does not show that the stream still lives.
func TestALateAnswerDoesNotRenewAStream(t *testing.T) {
	w := newWorld(t)
	c := w.connect()
	c.send("INCR n").expect("1")
	w.direct(every[*wire.Replies](hold))
	c.send("INCR n")
	w.await("the answer", func() bool { return len(seen[*wire.Replies](w)) >= 2 })
	w.clock.jump(2 * engine.StreamLife)
	c.expect("-UNKNOWN...")
	w.do(w.forgetStreams)
	w.release()
	w.await("a writable gateway", func() bool { return w.server.Status().Writable })
	c.send("INCR n").expect("3")
}

// A balancer, or an operator, sends clients to a gateway on its word.
func TestAGatewayIsNotWritableWhileItRefusesAfterAFreeze(t *testing.T) {
	t.Parallel()
	const ticks = int(2 * testTimeout / tickEvery) // so that it wakes only when the test has it
	w := newWorldWith(t, 1, func(*cluster.Settings) {}, func(s *Server) { s.shards.pauses.WakingTicks = ticks })
	w.connect().send("INCR n").expect("1")
	d := w.server.shards.pauses
	d.Check(w.clock.Monotonic() + 2*d.Limit)
	w.connect().send("INCR n").expect("-UNAVAILABLE the gateway was frozen...")
	if status := w.server.Status(); status.Writable || status.Reason != whyStale || w.server.Glance().Writable {
		t.Errorf("while it refuses everything, it is writable: %v, because %q", status.Writable, status.Reason)
	}
	for range ticks {
		d.Tick(0)
	}
	w.await("a writable gateway", func() bool { return w.server.Status().Writable })
	w.connect().send("INCR n").expect("2")
}

// The shard takes in commands before its flush looks for a pause.
func TestACommandThatIsLateOnWakingIsToldOfTheFreeze(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.connect().send("PING").expect("PONG")
	sh := w.server.shards.all[0]
	sh.lock()
	defer sh.unlock()
	asked := request{Request: session.Request{Pauses: sh.pauses.Check(sh.now)}}
	w.clock.jump(w.retention())
	sh.readClock()
	if refusal := string(sh.tooLate(&asked)); refusal != string(refusalStale) {
		t.Errorf("the refusal is %q", refusal)
	}
}
