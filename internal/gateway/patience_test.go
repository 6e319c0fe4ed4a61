package gateway

import (
	"bytes"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"holdout/internal/api/gatewayapi"
	"holdout/internal/cluster"
	"holdout/internal/gateway/admission"
	"holdout/internal/gateway/session"
	"holdout/internal/gateway/upstream"
	"holdout/internal/lab/ports"
	"holdout/internal/wire"
)

// slowBulkLoad has so much under way that its cluster takes 200 s for it.
func slowBulkLoad(t *testing.T, longestWait time.Duration) (*flood, *loader) {
	f := limitedFlood(t, 1, false)
	bulk := &loader{sockets: f.dialMany(1, 400), window: 500}
	f.longestWait, f.others = longestWait, bulk.step
	return f, bulk
}

const expiryStep = 100 * time.Millisecond

func (l *loader) runAndExpire(f *flood) {
	f.run(expiryStep)
	for _, s := range l.sockets {
		for n := s.requests.Head; n < s.next; n++ {
			s.requests.At(n).Sent = true // as a real stream has it
		}
		s.expire()
	}
}

func TestABulkLoadOnASlowClusterNeverMeetsItsDeadline(t *testing.T) {
	f, bulk := slowBulkLoad(t, time.Hour)
	needed := 20 * f.deadline // for all that is under way at first
	if testing.Short() {
		needed = 2 * f.deadline
	}
	for start := f.now; f.now < start+needed+f.deadline; {
		bulk.runAndExpire(f)
		if sent := f.writes.Queued(); sent > f.capacity*int(f.deadline.Milliseconds()) {
			t.Fatalf("%d commands are at the cluster, which answers only %d in a millisecond", sent, f.capacity)
		}
		// That is bulkAheadBytes and one read of each socket. Later, connections that stand still are read on.
		if f.now-start <= f.deadline/2 && f.waiting > 30_000+32*len(bulk.sockets) {
			t.Fatalf("%d commands wait in the gateway after %v", f.waiting, f.now-start)
		}
		for i, s := range bulk.sockets {
			if silence := f.now - max(start, s.patience.servedAt); silence > f.deadline {
				t.Fatalf("connection %d has had no answer for %v", i, silence)
			}
		}
	}
	if c := f.counts; c.Overloaded+c.Unavailable+c.Unknown > 0 || bulk.paid < int(needed.Milliseconds()) {
		t.Errorf("%d payments were made: %+v", bulk.paid, c)
	}
}

// The wait counts from when a command comes to the socket.
func TestNoCommandOfABulkLoadOutlivesTheLongestWait(t *testing.T) {
	f, bulk := slowBulkLoad(t, 25*time.Second)
	for end := f.now + 2*f.longestWait; f.now < end; {
		bulk.runAndExpire(f)
		for i, s := range bulk.sockets {
			if s.requests.Len() > 0 && f.now-s.requests.First().Came > f.longestWait {
				t.Fatalf("a command of connection %d has waited for %v", i, f.now-s.requests.First().Came)
			}
		}
	}
}

// A session reads nothing behind an EXEC until its WATCH has been answered, so a long pipeline of such groups waits unread.
func TestTimeBehindManyAnsweredCommandsCountsOnlyAfterAnOutage(t *testing.T) {
	for _, outage := range []bool{false, true} {
		f := limitedFlood(t, 1, false)
		f.longestWait = time.Hour
		s, came := f.dial(1), f.now
		if outage {
			f.longOutageAt = came + time.Millisecond
		}
		for f.now < came+2*f.deadline {
			s.admitAll([]session.Request{{Call: upstream.Call{Command: increment, Write: true, Cost: increment.Cost(), Deadline: came + f.deadline}, Came: came}})
			s.advance()
			f.run(2 * floodFloor)
		}
		if refused := f.counts.Unavailable; refused > 0 != outage {
			t.Errorf("%d commands were refused, and outage is %v", refused, outage)
		}
	}
}

// Both clients are behind from their start, and are served one command in two that they would like to send.
func TestOnlyAClientThatWaitsForRepliesHasItsDeadlinesRestarted(t *testing.T) {
	const window = 30
	for _, keepsPace := range []bool{false, true} {
		f := limitedFlood(t, 1, false)
		f.longestWait = time.Hour
		s, came := f.dial(1), f.now
		for sent := 1; f.now < came+f.deadline; sent++ {
			depth := 1 + sent/2
			if !keepsPace {
				depth = min(depth, window)
			}
			s.profile.Arrive(admission.Arrival{Commands: 1, CommandBytes: 60, Came: f.now, Unanswered: depth, Idle: sent == 1, Waiting: sent > 1}, f.now)
			f.now += 25 * time.Millisecond
		}
		r := request{Request: session.Request{Call: upstream.Call{Deadline: came + f.deadline}, Came: came}}
		if s.restartDeadline(&r, f.now); (r.Deadline == came+f.deadline) != keepsPace {
			t.Errorf("the deadline is after %v, and keepsPace is %v", r.Deadline-came, keepsPace)
		}
	}
}

// The session hands over one command at a time, as between WATCHes, so the whole backlog waits in the reader.
func TestABacklogThatGrowsInTheReaderShowsAClientThatKeepsItsPace(t *testing.T) {
	for _, keepsPace := range []bool{false, true} {
		const commands = 100
		f := limitedFlood(t, 1, false)
		s, start := f.dial(1), f.now
		for served := range int64(commands) {
			came, backlog := start, commands-served
			if keepsPace {
				came, backlog = start+(f.now-start)/2, served
			}
			s.staging.unread.Store(backlog * framingBytes)
			s.admitAll([]session.Request{{Call: upstream.Call{Command: increment, Write: true, Cost: increment.Cost(), Deadline: f.now + f.deadline}, Came: came}})
			s.advance()
			f.run(2 * floodFloor)
		}
		if s.slowsWhenKeptWaiting() == keepsPace {
			t.Errorf("a client for which keepsPace is %v is misjudged", keepsPace)
		}
	}
}

// Both clients have been falling behind for half a deadline.
func TestAScanIsRefusedBeforeTheWritesBehindItUnlessItsClientIsPatient(t *testing.T) {
	for _, keepsPace := range []bool{false, true} {
		f := limitedFlood(t, 1, false)
		s, came := f.dial(1), f.now
		for depth := 1; f.now < came+f.deadline/2; depth++ {
			if f.now += 25 * time.Millisecond; keepsPace {
				s.profile.Arrive(admission.Arrival{Commands: 1, CommandBytes: 60, Came: f.now, Unanswered: depth, Idle: depth == 1, Waiting: true}, f.now)
			}
		}
		s.lastWrite = f.now
		scan := request{Request: session.Request{Call: upstream.Call{Page: new(upstream.PageQuery)}, Came: came}}
		if s.dispatch(&scan); bytes.Equal(scan.Text, refusalObstacle) != keepsPace || scan.placed == keepsPace {
			t.Errorf("the scan gets %q, placed is %v, and keepsPace is %v", scan.Text, scan.placed, keepsPace)
		}
	}
}

// Both connections have a usual depth of one, and outgrow it with commands that trickle in.
func TestOneBatchOnAUsedConnectionIsSlowedAndNotRefused(t *testing.T) {
	for pieces, patient := range map[int]bool{5: true, 200: false} {
		f := limitedFlood(t, 1, false)
		s := f.dial(1)
		for range 60 {
			f.now += 50 * time.Millisecond
			s.profile.Arrive(admission.Arrival{Commands: 1, CommandBytes: 60, Came: f.now, Unanswered: 1, Idle: true}, f.now)
		}
		for i := range pieces {
			f.now += 5 * time.Millisecond
			s.profile.Arrive(admission.Arrival{Commands: 28, CommandBytes: 60, Came: f.now, Unanswered: 28 * (i + 1), Idle: i == 0, Waiting: i > 0}, f.now)
		}
		if s.slowsWhenKeptWaiting() != patient {
			t.Errorf("a client that has sent %d pieces is misjudged", pieces)
		}
	}
}

func TestABulkLoadPastItsFirstDeadlineRidesOutOnlyAShortOutage(t *testing.T) {
	for _, long := range []bool{false, true} {
		f := limitedFlood(t, 1, false)
		f.longestWait = time.Hour
		s, came, outage := f.dial(1), f.now, f.deadline/4
		if long {
			outage = f.deadline * 3 / 4
		}
		f.now += 2 * f.deadline
		f.noteWritable(true)
		f.now += outage
		f.noteWritable(false)
		r := request{Request: session.Request{Call: upstream.Call{Deadline: came + f.deadline}, Came: came}}
		if s.restartDeadline(&r, f.now); f.late(&r) != long {
			t.Errorf("after an outage of %v, late is %v", outage, !long)
		}
	}
}

func TestABatchIsNotEmptiedWhileItsClientWaits(t *testing.T) {
	w := newWorld(t)
	w.direct(every[*wire.Batch](drop))
	c := w.connect().send("INCR n")
	w.awaitSent("n")
	w.server.shards.each(func(sh *shard) {
		for _, p := range sh.pipelines.all() {
			p.requests.First().Deadline += 2 * sh.deadline // as restartDeadline does
		}
	})
	w.passDeadline()
	w.server.shards.each(func(sh *shard) { sh.router.EmptyExpired() })
	w.release()
	c.expect("1")
}

func TestINFOsThatHaveFallenBehindShareARoundTrip(t *testing.T) {
	var statuses atomic.Int64
	var w atomic.Pointer[world]
	layout := cluster.Loopback([]string{"ash", "chi"}, []string{"nyc"}, testStores, ports.Reserve(t))
	w.Store(startWorldOf(t, layout, "ash/log", 1, func(s *Server) {
		s.sessions.Status = func() gatewayapi.Status {
			statuses.Add(1)
			w.Load().clock.jump(time.Second)
			return gatewayapi.Status{}
		}
	}))
	w.Load().await("a writable gateway", func() bool { return w.Load().server.Status().Writable })
	const infos = 8
	c := w.Load().connect().send(slices.Repeat([]string{"INFO server"}, infos)...)
	for range infos {
		c.expectSuccess()
	}
	if statuses.Load() != 2 {
		t.Errorf("%d INFOs waited for %d statuses", infos, statuses.Load())
	}
}

// Each rule is tried on the batch's first command, at the moment when it would refuse that.
func TestOneSlowBatchOnAUsedConnectionIsNotRefused(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		pieces       []int
		gap          time.Duration
		shed, missed bool
	}{
		"over 0.6 s":                  {pieces: slices.Repeat([]int{40}, 5), gap: 150 * ms},
		"over 2.5 s":                  {pieces: slices.Repeat([]int{4}, 51), gap: 50 * ms},
		"with its bulk after a break": {pieces: []int{20, 500}, gap: 1500 * ms},
		"over 8 s":                    {pieces: slices.Repeat([]int{4}, 81), gap: 100 * ms, shed: true},
		"a pace that does not end":    {pieces: slices.Repeat([]int{4}, 200), gap: 100 * ms, shed: true, missed: true},
	} {
		f := limitedFlood(t, 1, false)
		f.longestWait = time.Hour
		s := f.dial(1)
		for range 60 {
			f.now += 50 * ms
			s.profile.Arrive(admission.Arrival{Commands: 1, CommandBytes: 60, Came: f.now, Unanswered: 1, Idle: true}, f.now)
		}
		came, sent, depth := f.now+c.gap, 0, 0
		sendFor := func(age time.Duration) {
			for ; sent < len(c.pieces) && time.Duration(sent)*c.gap <= age; sent++ {
				f.now, depth = came+time.Duration(sent)*c.gap, depth+c.pieces[sent]
				s.profile.Arrive(admission.Arrival{Commands: c.pieces[sent], CommandBytes: 60, Came: f.now, Unanswered: depth, Idle: sent == 0, Waiting: sent > 0}, f.now)
				s.lastWrite = f.now
			}
			f.now = came + age
		}
		scan := request{Request: session.Request{Call: upstream.Call{Page: new(upstream.PageQuery)}, Came: came}}
		write := request{Request: session.Request{Call: upstream.Call{Write: true, Deadline: came + f.deadline}, Came: came}}
		for _, age := range []time.Duration{f.deadline / 3, f.deadline} { // or the last payments of a pace would wait for all its scans
			if sendFor(age); s.shedsObstacle(new(scan)) != c.shed {
				t.Errorf("%s: after %v, shed is %v", name, age, !c.shed)
			}
		}
		if s.restartDeadline(&write, f.now); f.late(&write) != c.missed {
			t.Errorf("%s: missed is %v", name, !c.missed)
		}
	}
}
