package gateway

import (
	"errors"
	"net"
	"strings"
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/lab/known"
	"holdout/internal/voting"
	"holdout/internal/wire"
)

func (w *world) retention() time.Duration { return w.layout.Settings.IDRetention }

func (w *world) awaitWoken() {
	w.await("the gateway to have woken", func() bool { return w.server.shards.vigil.past.Load() > 0 })
}

// A client that has not closed its connection, as behind a balancer, may have paid elsewhere all the same.
func TestAFrozenGatewayRunsNothingThatItFindsOnWaking(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	old := w.connect()
	old.send("PING").expect("PONG")
	r := w.server.shards.relays[0]
	r.lock()
	w.clock.jump(w.retention())
	old.send("INCR n")
	unaccepted := w.connect().send("INCR n")
	r.unlock()
	old.expect("-UNAVAILABLE the gateway was frozen...")
	unaccepted.expect("-UNAVAILABLE the gateway was frozen...")
	w.awaitWoken()
	time.Sleep(closedLate)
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
	time.Sleep(closedLate)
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
	c.send("SET k " + strings.Repeat("x", 2*heavyBytes)).expect("-UNAVAILABLE the gateway was frozen...")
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

func TestTheLogsTimeShowsEachFreezeOnce(t *testing.T) {
	const began, hour = engine.Time(1 << 60), engine.Time(time.Hour)
	v := vigil{limit: time.Minute, logsTime: began}
	for i, step := range []struct {
		logs engine.Time
		own  time.Duration
		want uint32
	}{
		{began + hour, 0, 1}, // before its first stream
		{began + hour, 0, 1}, // another shard's
		{began, 0, 1},        // an answer that was held up
		{began + 2*hour, time.Hour, 1},
		{began + 3*hour, time.Hour, 2},
	} {
		if v.compare(step.logs, step.own, false); v.freezes != step.want {
			t.Errorf("%d freezes after step %d, want %d", v.freezes, i, step.want)
		}
	}
}

// The gateway is awake, and its client has not closed, but may have paid elsewhere all the same.
func TestNoCommandWaitsUntilItsIdMayBeForgotten(t *testing.T) {
	const retention = 80 * time.Second
	w := newWorldWith(t, 1, func(s *cluster.Settings) { s.IDRetention = retention }, func(*Server) {})
	if w.server.shards.deadline >= retention {
		t.Errorf("a command may wait for %v", w.server.shards.deadline)
	}
}

// tellTime has the leader tell the log's time, as it does all the time from format.Second.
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
	c.send("SET k " + strings.Repeat("x", 2*heavyBytes)).expect("-UNAVAILABLE the gateway was frozen...")
}

func TestAGapInTheLeadersTimeIsOneFreeze(t *testing.T) {
	const began, minute = engine.Time(1 << 60), engine.Time(time.Minute)
	v := vigil{limit: 2 * time.Minute, shut: true, dated: make(chan struct{})}
	for i, step := range []struct {
		note func(engine.Time, time.Duration)
		logs engine.Time
		own  time.Duration
		want uint32
	}{
		{v.hear, began, 0, 0},
		{v.hear, began + 3*minute, 3 * time.Minute, 0}, // a shorter outage
		{v.hear, began + 4*minute, 3 * time.Minute, 0}, // a clock that stands, in a gateway that runs
		{v.hear, began, 3 * time.Minute, 0},            // a deposed leader
		{v.hear, began + 8*minute, 7 * time.Minute, 1}, // as well a fast clock, and then a freeze
		{v.hear, began + 20*minute, 7 * time.Minute, 2},
		{func(logs engine.Time, own time.Duration) { v.compare(logs, own, true) }, began + 21*minute, 7 * time.Minute, 2},
	} {
		if step.note(step.logs, step.own); v.freezes != step.want {
			t.Errorf("%d freezes after step %d, want %d", v.freezes, i, step.want)
		}
	}
}

// Its time of day was ahead by as much as it then missed, before it had heard any leader. All that it sees is as in a healthy start.
func TestAGatewayThatStartsAheadAndIsFrozenAtOnce(t *testing.T) {
	const began, retention = engine.Time(1 << 60), time.Hour
	v := vigil{limit: retention / 2, logsTime: began + engine.Time(retention)}
	v.hear(began+engine.Time(retention), 0)
	v.compare(began+engine.Time(retention), 0, false)
	if v.freezes == 0 {
		t.Error("the freeze went unnoticed")
	}
}

func startLeaderless(t *testing.T, shutFor time.Duration) *world {
	return startWorld(t, "", 1, func(*cluster.Settings) {}, func(*Server) {}, func(l *limits) { l.shutFor = shutFor })
}

func (w *world) elect() {
	w.do(func() { w.leader = "ash/log" })
	w.await("a writable gateway", func() bool { return w.server.Status().Writable })
}

// Such a freeze leaves no sign, so this start, which had none, must be treated alike.
func TestWhatCameBeforeTheFirstLeaderWasHeardNeverRuns(t *testing.T) {
	t.Parallel()
	w := startLeaderless(t, 0)
	w.await("an open port", w.server.shards.listening.Load)
	idle, old := w.connect(), w.connect().send("INCR n")
	idle.send("PING").expect("PONG")
	w.awaitWaiting(1)
	w.elect()
	old.expect("-UNAVAILABLE the gateway was frozen...")
	time.Sleep(closedLate)
	idle.send("INCR n").expect("1")
	old.send("INCR n").expect("2")
	w.connect().send("INCR n").expect("3")
}

// recallTime has the logs tell the time of their last entry, and returns once the gateway can date commands by it.
func (w *world) recallTime() {
	var past engine.Time
	w.do(func() { w.past = w.executor.Time(); past = w.past })
	v := &w.server.shards.vigil
	w.await("the gateway to be told", func() bool { return v.keptNear(past) && !v.refusing() })
}

// Clients are promised a pause, and not an error.
func TestAGatewayOnAnEmptyFolderRidesOutTheOutage(t *testing.T) {
	t.Parallel()
	w := startLeaderless(t, 0)
	w.await("an open port", w.server.shards.listening.Load)
	w.recallTime()
	c := w.connect().send("INCR n")
	w.awaitWaiting(1)
	w.elect()
	c.expect("1")
}

// The gateway may have been frozen between the command and the word of the logs, or between that and the leader's.
func TestARecalledTimeHidesNoFreeze(t *testing.T) {
	for name, before := range map[string]bool{"before it": true, "after it": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := startLeaderless(t, 0)
			w.await("an open port", w.server.shards.listening.Load)
			if !before {
				w.recallTime()
			}
			c := w.connect().send("INCR n")
			w.awaitWaiting(1)
			if before {
				w.recallTime() // whose time of day was ahead, so that it sees no more than this
			} else {
				w.passUnnoticed(w.retention())
				w.do(func() { w.past = w.executor.Time() })
			}
			w.elect()
			c.expect("-UNAVAILABLE the gateway was frozen...")
		})
	}
}

func TestOneWitnessDatesNoCommand(t *testing.T) {
	v := vigil{limit: time.Hour, shut: true}
	for i, step := range []struct {
		from       cluster.Process
		past, want engine.Time
	}{
		{"nyc/witness", 900, 0}, {"nyc/witness", 900, 0}, {"nyc/witness", 950, 0}, {"nyc/witness", 800, 0}, {"lax/witness", 0, 0},
		{"den/witness", 100, 100}, {"nyc/witness", 999, 100}, {"lax/witness", 120, 120}, {"ash/log", 110, 120}, {"ash/log", 130, 130},
	} {
		if v.recall(step.from, step.past, 0); v.kept != step.want || v.freezes != 0 {
			t.Errorf("after step %d it dates commands by %d, want %d, and has counted %d freezes", i, v.kept, step.want, v.freezes)
		}
	}
}

// No log, and no two witnesses, tell it anything before the command comes.
func TestAGatewayThatHasBeenToldNoTimeRidesOutTheOutage(t *testing.T) {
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
	if freezes := w.server.shards.vigil.past.Load(); freezes != 0 {
		t.Errorf("it has counted %d freezes", freezes)
	}
}

// restartLeaderless starts another gateway on the same folder, once the first has let go of it.
func (w *world) restartLeaderless() {
	w.await("the log's time to be kept", func() bool { return w.server.folder.Hint(w.server.era) != 0 })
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

// A recovery may have taken the log's time back by as much as a freeze then lasts.
func TestATimeKeptBeforeARecoveryDatesNoCommand(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.await("the log's time to be kept", func() bool { return w.server.folder.Hint(w.server.era) != 0 })
	w.stop()
	layout := w.server.cfg.Layout.Current()
	founder := layout.Sites[0].Host
	cfg := w.server.cfg
	cfg.Layout = cluster.NewLive(layout.InEra(voting.Era{Number: voting.NumberAfter(0, time.Time{}, founder), Founder: voting.ID(founder)}))
	var next *Server
	w.await("the folder", func() bool {
		next, _ = open(cfg, 1, w.server.limits)
		return next != nil
	})
	if next.shards.vigil.kept != 0 {
		t.Error("it would date commands by the old era's time")
	}
	w.start(next)
}

func TestOnlyAKeptTimeCloseToTheFirstHeardSparesTheRefusal(t *testing.T) {
	const first, limit = engine.Time(1 << 60), time.Hour
	for age, want := range map[time.Duration]uint32{0: 0, limit: 0, limit + 1: 1, -time.Second: 0, -2 * limit: 1} {
		v := vigil{limit: limit, logsTime: first, kept: first - engine.Time(age)}
		if v.hear(first, 0); v.freezes != want {
			t.Errorf("%d freezes with a kept time that is %v old, want %d", v.freezes, age, want)
		}
	}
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

func TestWakingFromAStartLastsOnlyWhileInputIsFound(t *testing.T) {
	for finding, want := range map[int]int{0: quietTicks, 30: 29 + quietTicks, 1000: wakingTicks} {
		v, ticks := vigil{limit: time.Hour}, 0
		for v.hear(1, 0); v.refusing(); ticks++ {
			if ticks < finding {
				v.found()
			}
			v.tick(0)
		}
		if ticks != want {
			t.Errorf("with input found for %d ticks, it refused for %d, want %d", finding, ticks, want)
		}
	}
}

// No leader tells its time unasked. The clock gains in steps that each pass for a short freeze.
func TestAClockThatHasGainedHidesNoFreezeBeforeTheSecondFormat(t *testing.T) {
	for name, command := range map[string]string{"light": "INCR n", "heavy": "SET k " + strings.Repeat("x", 2*heavyBytes)} {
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
	if s := w.server.shards; s.deadline+s.vigil.limit > retention {
		t.Errorf("a command may wait for %v, and be frozen for %v", s.deadline, s.vigil.limit)
	}
	w.connect().send("INCR n").expect("1")
	w.server.shards.each(func(r *relay) {
		if r.stream.idleTime() > retention/4 {
			t.Errorf("the stream is renewed every %v", r.stream.idleTime())
		}
		w.do(w.forgetStreams)
		r.stream.renewed -= engine.StreamSilence(retention)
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
	w := newWorld(t)
	w.connect().send("INCR n").expect("1")
	v := &w.server.shards.vigil
	wakeIn := func(ticks int) {
		v.mutex.Lock()
		defer v.mutex.Unlock()
		v.freezes, v.waking = 1, ticks
	}
	wakeIn(1 << 30)
	w.connect().send("INCR n").expect("-UNAVAILABLE the gateway was frozen...")
	if status := w.server.Status(); status.Writable || status.Reason != whyStale || w.server.Glance().Writable {
		t.Errorf("while it refuses everything, it is writable: %v, because %q", status.Writable, status.Reason)
	}
	wakeIn(1)
	w.await("a writable gateway", func() bool { return w.server.Status().Writable })
	w.connect().send("INCR n").expect("2")
}
