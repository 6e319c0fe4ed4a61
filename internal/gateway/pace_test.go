package gateway

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"holdout/internal/format"
	"holdout/internal/gateway/admission"
	"holdout/internal/gateway/session"
	"holdout/internal/gateway/upstream"
	"holdout/internal/lab/known"
)

// None of its commands is answered, and it goes on sending for half the deadline.
func TestAPipelineThatOverloadsFromItsStartIsShed(t *testing.T) {
	var profile admission.Profile
	for sent := 1; sent <= 200; sent++ {
		now := time.Hour + time.Duration(sent)*25*time.Millisecond
		profile.Arrive(admission.Arrival{Commands: 5, CommandBytes: 60, Came: now, Unanswered: 5 * sent, Idle: sent == 1, Waiting: sent > 1}, now)
	}
	if profile.Class() == admission.Bulk {
		t.Error("it counts as a bulk load, which is never shed")
	}
}

// The clients repeat nothing and close nothing, so only their backlog shows what they are. It has room in their sockets for over 3 s.
func TestAFloodOnNewConnectionsIsShedBeforeItMeetsItsDeadline(t *testing.T) {
	for _, capacity := range []int{1, 2} {
		for _, times := range []int{2, 4, 8} {
			f := limitedFlood(t, capacity, false)
			flood := &service{sockets: f.dialMany(1, 32*capacity), timeout: time.Hour, attempts: 1, rate: times * capacity}
			f.others = flood.step
			for began := f.now; f.now < began+2*f.deadline; {
				f.run(time.Second / 2)
				longest := f.deadline * 3 / 4
				if f.now > began+f.deadline*3/2 {
					longest = 2 * admission.LongWait
				}
				for _, s := range flood.sockets {
					if s.waited() > longest {
						t.Fatalf("after %v at %d times a capacity of %d, a command has waited for %v", f.now-began, times, capacity, s.waited())
					}
				}
			}
		}
	}
}

func TestAPaymentBehindAnEXECWaitsForNoWATCH(t *testing.T) {
	w := newLedgerWorld(t)
	c := w.connect()
	w.awaitWaiting(0)
	w.direct(holdAnswers)
	c.send("WATCH k", "MULTI", "INCR k", "EXEC", "TRANSFER t a b 1")
	var read int // the reader hands over all that it can read at once
	w.await("the WATCH", func() bool { read = w.server.snapshot().Waiting; return read >= 3 })
	if read < 5 {
		t.Error("the payment is read only after the answer")
	}
	w.release()
	c.expect("OK", "OK", "QUEUED", "[1]")
	c.expectSuccess()
}

// The first group keeps the reader waiting until all behind it have used most of their deadline.
func TestWhatStopsTheReaderGivesWayToPaymentsUnlessItsClientIsPatient(t *testing.T) {
	type group struct{ commands, replies []string }
	plain := group{[]string{"WATCH k", "MULTI", "EXEC"}, []string{"OK", "OK", "[]"}}
	// From the sixth format on, a plain EXEC does not wait for its WATCH.
	withSetting := group{[]string{"WATCH k", "MULTI", "CLIENT SETNAME y", "EXEC"}, []string{"OK", "OK", "QUEUED", "[OK]"}}
	watch := group{[]string{"WATCH n", "MULTI", "INCR n", "EXEC"}, []string{"OK", "OK", "QUEUED", "[1]"}}
	setting := group{[]string{"MULTI", "CLIENT SETNAME x", "INCR n", "EXEC"}, []string{"OK", "QUEUED", "QUEUED", "[OK 1]"}}
	block := group{[]string{"XREAD BLOCK 1 STREAMS postings $"}, []string{"nil"}}
	for name, test := range map[string]struct {
		active          format.Version
		first, obstacle group
	}{
		"a WATCH in the fifth format":   {format.Fifth, plain, watch},
		"a setting in the fifth format": {format.Fifth, plain, setting},
		"a BLOCK in the fifth format":   {format.Fifth, plain, block},
		"a setting":                     {format.Newest, withSetting, setting},
		"a BLOCK":                       {format.Newest, withSetting, block},
	} {
		first, obstacle := test.first, test.obstacle
		for _, keepsPace := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " ", keepsPace), func(t *testing.T) {
				w := startInFormat(t, test.active)
				c := w.connect()
				c.send("OPEN a 1000", "OPEN b 0").expect("1", "1")
				w.awaitWaiting(0)
				w.direct(holdAnswers)
				c.send(slices.Concat(first.commands, obstacle.commands, []string{"TRANSFER t a b 1", "EXISTS n"})...)
				w.awaitWaiting(len(first.commands) - 1)
				w.server.shards.each(func(sh *shard) {
					for _, p := range sh.pipelines.all() {
						if keepsPace {
							keepPace(&p.profile, sh.now, 2*sh.deadline)
						}
					}
				})
				w.jumpWithoutOutage(w.server.sessions.Limits.Deadline * 3 / 4)
				w.release()
				c.expect(first.replies...)
				replies := slices.Clone(obstacle.replies)
				if keepsPace {
					replies[len(replies)-1] = "-UNAVAILABLE overload: commands like this one..."
				}
				c.expect(replies...)
				c.expectSuccess()
				if keepsPace {
					c.expect("0")
				}
			})
		}
	}
}

// jumpWithoutOutage lets time pass, and has the gateway forget that it heard from no leader meanwhile.
func (w *world) jumpWithoutOutage(d time.Duration) {
	w.clock.jump(d)
	jumped := w.clock.Monotonic()
	w.await("a writable gateway", func() (writable bool) {
		w.server.shards.each(func(sh *shard) { writable, sh.longOutageAt = sh.writableAt >= jumped, 0 }) // there is one shard
		return writable
	})
}

// Both clients' commands wait in the reader, behind XREADs that block for a moment.
func TestTheEndOfABlockIsNotTakenForANewCommand(t *testing.T) {
	for _, keepsPace := range []bool{false, true} {
		f := limitedFlood(t, 1, false)
		f.longestWait = time.Hour
		s, came := f.dial(1), f.now
		for f.now < came+2*f.deadline {
			s.admitAll([]session.Request{{Call: upstream.Call{Command: increment, Write: true, Cost: increment.Cost(), Deadline: came + f.deadline}, Came: came}})
			if keepsPace && f.now == came {
				keepPace(&s.profile, came, 2*f.deadline)
			}
			s.advance()
			f.run(2 * floodFloor)
			s.admitAll([]session.Request{{Text: []byte("*-1\r\n"), Call: upstream.Call{Deadline: f.now + f.deadline}, Came: f.now, Resumed: true}})
			s.advance()
		}
		if refused := f.counts.Unavailable; refused > 0 != keepsPace || s.slowsWhenKeptWaiting() == keepsPace {
			t.Errorf("a client for which keepsPace is %v is misjudged, and %d commands were refused", keepsPace, refused)
		}
	}
}

// keepPace shows a profile a client that goes on sending for so long, although it gets no reply.
func keepPace(profile *admission.Profile, from, length time.Duration) {
	const steps = 100
	for sent := range steps {
		now := from + length*time.Duration(sent)/steps
		profile.Arrive(admission.Arrival{Commands: 1, CommandBytes: 60, Came: now, Unanswered: 1 + sent, Idle: sent == 0, Waiting: true}, now)
	}
}

// The batch takes 4 s to send, so its client has not yet fallen silent when its first scan is judged.
func TestABatchThatIsSentWithinTheDeadlineLosesNoScan(t *testing.T) {
	f := limitedFlood(t, 1, false)
	s, came := f.dial(1), f.now
	keepPace(&s.profile, came, f.deadline/3)
	f.now = came + f.deadline/3
	s.lastWrite = f.now
	var seen error
	if s.shedsObstacle(&request{Request: session.Request{Call: upstream.Call{Page: new(upstream.PageQuery)}, Came: came}}) {
		seen = errors.New("the scan is refused")
	}
	known.Bug(t, "slower-batch-is-still-refused", "is refused", seen)
}

// The first host's burst has filled the window, so that the second has had no turn at all.
func TestAModestHostIsNotRefusedWhenAnothersFloodBegins(t *testing.T) {
	f := limitedFlood(t, 1, false)
	q, came := &f.gates.writes, f.now
	for _, s := range f.dialMany(1, admission.ManyConnections) {
		s.setWait(wait{gate: q, class: admission.Paced})
	}
	f.now += admission.Interval
	q.controller.Tick(admission.Path{MovedAt: f.now}, f.now)
	sheds := func(host byte) bool {
		return q.shed(f.dial(host).pipeline, &request{Request: session.Request{Call: upstream.Call{Command: increment, Write: true}, Came: came}}, admission.Paced)
	}
	q.controller.NoteTurns(f.dial(1).host.As16(), admission.Interval, f.now)
	if flooding, modest := sheds(1), sheds(2); !flooding || modest {
		t.Errorf("the flood's write is refused: %v; the other host's only write: %v", flooding, modest)
	}
}

// The link carries 500 payments a second, so the flood's first burst takes four seconds to cross it.
func TestOnAThinLinkOnlyTheHostThatFloodsIsRefused(t *testing.T) {
	f := limitedFlood(t, 1, false)
	flood := &service{sockets: f.dialMany(1, 2*admission.ManyConnections), timeout: time.Hour, attempts: 1}
	modest, refused := f.dial(2), 0
	f.others = func() {
		f.capacity = int(f.now / time.Millisecond % 2)
		if flood.step(); f.now%(12*time.Millisecond) == 0 {
			modest.unsent.Push(modelAttempt{payment: -int(f.now / time.Millisecond)})
		}
		modest.step(func(_ int, paid bool) {
			if !paid {
				refused++
			}
		})
	}
	f.run(3 * time.Second)
	f.gates.writes.bottleneck, flood.rate = refusalQueue, 4
	if f.run(15 * time.Second); refused > 0 || modest.unanswered.Len() > 100 {
		t.Errorf("the modest host had %d refused, and %d are unanswered", refused, modest.unanswered.Len())
	}
}

// The link is so thin that even the least windows keep a queue in it.
func TestReadsMakeWayForWritesOnAThinUplink(t *testing.T) {
	f := limitedFlood(t, 1, false)
	f.gates.reads.path = new(modelPath)
	gates := []*gate{&f.gates.writes, &f.gates.reads}
	for _, g := range gates {
		f.dial(1).setWait(wait{gate: g, class: admission.Paced})
	}
	for _, latency := range []time.Duration{floodFloor, time.Second / 2} {
		f.now += admission.Interval
		for _, g := range gates {
			for range 8 {
				g.window.Add(f.limits.leastWindow / 8)
				g.window.Answered(f.limits.leastWindow/8, f.now-latency, f.now)
			}
			g.controller.Tick(admission.Path{MovedAt: f.now}, f.now)
		}
		f.yieldReads()
	}
	if r, w := f.gates.reads.window.Limit(), f.gates.writes.window.Limit(); 2*r > w {
		t.Errorf("reads keep a window of %d, and writes one of %d", r, w)
	}
}
