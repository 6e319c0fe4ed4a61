package sequencer

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"holdout/internal/engine"
	"holdout/internal/engine/logentry"
	"holdout/internal/format"
	"holdout/internal/logpos"
	"holdout/internal/wire"
)

// afterAnOutage has alice hold all her 100 for a second, and elects a leader 15 s later.
func afterAnOutage(t *testing.T, id string) *stream {
	r := newRig(t)
	r.active = format.Oldest
	s := r.register()
	s.do("OPEN alice 100", "OPEN bob 0", "OPEN carol 100", "HOLD "+id+" alice bob 100 EX 1")
	s.now += 15 * time.Second
	s.elect(s.last())
	return s
}

// meddler stands between the stores and the leader, and returns what arrives in place of an answer about holds.
type meddler func(answer) []answer

func intact(a answer) []answer { return []answer{a} }

func lost(answer) []answer { return nil }

// settleThrough is settle with a meddler.
func (r *rig) settleThrough(meddle meddler) {
	for again := true; again; again = len(r.questions) > 0 || r.applied < r.last() {
		for _, a := range r.takeAnswers() {
			if m, ok := a.message.(*wire.Nominees); ok && m.Holds {
				r.deliver(meddle(a)...)
			} else {
				r.deliver(a)
			}
		}
		r.release()
		r.apply()
	}
}

// try sends a command in a chain of its own, as a gateway does.
func (s *stream) try(line string, meddle meddler) engine.Reply {
	s.t.Helper()
	b := s.batch(line)
	b.Confirmed, b.Commands[0] = b.Number-1, b.Commands[0].Chained(b.Number)
	s.send(b)
	s.settleThrough(meddle)
	return s.replyTo(b)
}

// insist sends a command again at each tick while it is deferred, and gives up after a time.
func (s *stream) insist(line string, timeout time.Duration, meddle meddler) engine.Reply {
	s.t.Helper()
	reply := s.try(line, meddle)
	for end := s.now + timeout; reply.Kind == engine.KindDeferred && s.now < end; reply = s.try(line, meddle) {
		s.tick()
		s.settleThrough(meddle)
	}
	return reply
}

func (r *rig) wantDeferred(got engine.Reply) {
	r.t.Helper()
	if got.Kind != engine.KindDeferred {
		r.t.Fatalf("the reply is %d %q, though a hold is overdue", got.Int, got.Text)
	}
}

func (r *rig) wantNoFunds(got engine.Reply) {
	r.t.Helper()
	if !bytes.HasPrefix(got.Text, []byte("NOFUNDS")) {
		r.t.Fatalf("the reply is %+v, want NOFUNDS", got)
	}
}

const payment = "TRANSFER t alice bob 100"

func TestAPaymentAfterAnOutageWaitsForTheHoldsThatRanOutInIt(t *testing.T) {
	s := afterAnOutage(t, "h")
	s.want(s.insist(payment, TickEvery, intact), 0)
}

// A payment outside any chain cannot be deferred.
func TestAnUnchainedPaymentAfterAnOutageCanBeSentAgain(t *testing.T) {
	s := afterAnOutage(t, "h")
	b := s.send(s.batch(payment))
	s.settleThrough(lost)
	if reply := s.replyTo(b); !bytes.HasPrefix(reply.Text, []byte("UNAVAILABLE")) {
		t.Fatalf("the reply is %d %q, though a hold is overdue", reply.Int, reply.Text)
	}
	s.pass(nominateTimeout + TickEvery)
	b = s.send(s.batch(payment))
	s.settle()
	s.want(s.replyTo(b), 0)
}

func TestASweepThatIsStuckStopsOnlyWhatDependsOnHeldMoney(t *testing.T) {
	s := afterAnOutage(t, "h")
	s.want(s.try("TRANSFER other carol bob 1", lost), 99)
	s.wantNoFunds(s.try("TRANSFER poor carol bob 100", lost))
	s.wantNoFunds(s.try("TRANSFER hopeless alice bob 101", lost))
	s.wantDeferred(s.insist(payment, 5*time.Second, lost))
	s.want(s.insist(payment, nominateTimeout, intact), 0)
}

func TestAClockThatRacesDoesNotEndTheWaitForOverdueHolds(t *testing.T) {
	s := afterAnOutage(t, "h")
	for range 10 {
		s.wantDeferred(s.try(payment, lost))
		const gained = 100 * time.Millisecond
		s.now, s.wallOffset = s.now+gained, s.wallOffset-engine.Time(gained)
		s.tick()
	}
	s.want(s.insist(payment, nominateTimeout, intact), 0)
}

func TestOnlyAWholeAnswerToAnOpenQuestionProvesThatNoHoldIsOverdue(t *testing.T) {
	for name, spoil := range map[string]func(*wire.Nominees){
		"the store cannot tell":       func(m *wire.Nominees) { m.Total, m.Through = 0, 0 },
		"a slice is lost":             func(*wire.Nominees) {},
		"it answers another question": func(m *wire.Nominees) { m.Total, m.ID = 0, m.ID-1 },
	} {
		t.Run(name, func(t *testing.T) {
			s := afterAnOutage(t, "h")
			s.wantDeferred(s.insist(payment, 2*time.Second, func(a answer) []answer {
				m := a.message.(*wire.Nominees)
				m.Keys = nil
				spoil(m)
				return intact(a)
			}))
			s.want(s.insist(payment, nominateTimeout, intact), 0)
		})
	}
}

// After a power cut the stores go back to their last flush, and answer while they catch up.
func TestStoresThatLackAHoldDoNotProveThatItHasEnded(t *testing.T) {
	s := afterAnOutage(t, "h")
	s.applied = 1
	s.elect(s.last())
	s.tick()
	s.fetch()
	s.want(s.insist(payment, time.Second, intact), 0)
}

func TestAPaymentWaitsForAWholeBacklogOfHolds(t *testing.T) {
	const holds = 200
	r := newRig(t, func(l *Limits) { l.Nominees, l.HoldsPerSecond = 8, 100 })
	r.active = format.Oldest
	s := r.register()
	lines := []string{fmt.Sprint("OPEN alice ", holds), "OPEN bob 0"}
	for i := range holds {
		lines = append(lines, fmt.Sprintf("HOLD h%d alice bob 1 EX 1", i))
	}
	s.do(lines...)
	s.now += 15 * time.Second
	s.want(s.insist(fmt.Sprint("TRANSFER t alice bob ", holds), 5*time.Second, intact), 0)
}

func TestAPaymentWaitsForAHoldWithLongNames(t *testing.T) {
	s := afterAnOutage(t, strings.Repeat("h", 1000))
	for range 20 {
		s.tick()
		s.questions = slices.DeleteFunc(s.questions, func(q answer) bool { n, is := q.message.(*wire.Nominate); return is && !n.Holds })
		s.wantDeferred(s.try(payment, intact))
	}
	s.want(s.insist(payment, time.Second, intact), 0)
}

func TestMoneyThatIsRightlyHeldIsRefusedAtOnce(t *testing.T) {
	s := afterAnOutage(t, "h")
	s.do("HOLD long carol bob 100 EX 60")
	for i := range 100 {
		s.pass(TickEvery)
		s.wantNoFunds(s.try(fmt.Sprintf("TRANSFER t%d carol bob 1", i), intact))
	}
}

func TestTheSweepGoesByTheClockOfTheHolds(t *testing.T) {
	r := newRig(t)
	r.active, r.holdMargin = format.Oldest, 500*time.Millisecond
	s := r.register()
	s.do("OPEN alice 100", "OPEN bob 0", "HOLD h alice bob 100 EX 60")
	s.now, s.holdLag = s.now+time.Minute, 5*time.Second
	s.pass(s.holdLag + s.holdMargin - TickEvery)
	s.wantNoFunds(s.try("TRANSFER early alice bob 100", intact))
	s.pass(nominateEvery + 2*TickEvery)
	s.want(s.try(payment, intact), 0)
}

func TestStoresThatLackAHoldProveNothingWhenTheClockOfTheHoldsIsFarBehind(t *testing.T) {
	r := newRig(t)
	r.active, r.holdLag = format.Oldest, time.Minute
	s := r.register()
	s.do("OPEN alice 100", "OPEN bob 0", "OPEN carol 100")
	beforeTheHolds := s.applied
	s.do("HOLD h alice bob 100 EX 1", "HOLD long carol bob 100 EX 60")
	s.now += 15 * time.Second
	s.applied = 1
	s.elect(s.last())
	s.applied = beforeTheHolds
	s.tick()
	s.fetch()
	s.want(s.insist(payment, time.Second, intact), 0)
	s.wantNoFunds(s.insist("TRANSFER poor carol bob 1", time.Second, intact))
}

func TestAnAnswerInSlicesProvesThatNoHoldIsOverdue(t *testing.T) {
	s := afterAnOutage(t, "h")
	sliced := func(a answer) []answer {
		last := a.message.(*wire.Nominees)
		first := &wire.Nominees{ID: last.ID, Holds: true, Keys: last.Keys, More: true}
		last.Keys = nil
		return []answer{{a.to, first}, a}
	}
	s.want(s.insist(payment, time.Second, sliced), 0)
	s.want(s.insist("HOLD long carol bob 100 EX 60", time.Second, sliced), 0)
	s.wantNoFunds(s.insist("TRANSFER poor carol bob 1", time.Second, sliced))
}

func TestANewLeaderReleasesNoHoldUntilExpiryIsResumed(t *testing.T) {
	s := afterAnOutage(t, "h")
	s.log[len(s.log)-1].ExpiryPaused = true // as after a restore
	for range 2 {
		s.elect(s.last())
		s.pass(2 * time.Second)
		if reply := s.insist(payment, time.Second, intact); !bytes.HasPrefix(reply.Text, []byte("UNAVAILABLE")) {
			t.Fatalf("during the pause the reply is %d %q", reply.Int, reply.Text)
		}
	}
	s.seq.executor.ResumeExpiry()
	s.want(s.insist(payment, 2*time.Second, intact), 0)
}

// farStores has each answer about holds arrive late, and the stores apply each entry twice as late, while other clients pay.
func (s *stream) farStores(delay, duration time.Duration, each func()) {
	type late struct {
		at      time.Duration
		answers []answer
		applied logpos.Index
	}
	var ticks []late
	for end := s.now + duration; s.now < end; {
		s.tick()
		each()
		now := late{at: s.now, applied: s.last()}
		for len(s.questions) > 0 {
			for _, a := range s.takeAnswers() {
				if m, ok := a.message.(*wire.Nominees); ok && m.Holds {
					now.answers = append(now.answers, a)
				} else {
					s.deliver(a)
				}
			}
		}
		s.release()
		ticks = append(ticks, now)
		for i, then := range ticks {
			if then.at+delay <= s.now && then.answers != nil {
				s.deliver(then.answers...)
				ticks[i].answers = nil
			}
			if then.at+2*delay <= s.now {
				s.applied = max(s.applied, then.applied)
			}
		}
	}
}

func TestAnswersThatAreAlwaysLateStillProveThatNoHoldIsOverdue(t *testing.T) {
	for _, delay := range []time.Duration{nominateTimeout + TickEvery, 500 * time.Millisecond, 900 * time.Millisecond} {
		s := afterAnOutage(t, "h")
		s.do("HOLD long carol bob 60 EX 60")
		ticks, overdue := 0, 0
		s.farStores(delay, 10*time.Second, func() {
			s.send(s.batch(fmt.Sprint("SET busy ", s.now)))
			if ticks++; time.Duration(ticks)*TickEvery > 5*time.Second && s.seq.holdsMayBeOverdue() {
				overdue++
			}
		})
		if overdue > 0 {
			t.Errorf("with answers after %v, holds may be overdue at %d of %d ticks", delay, overdue, ticks/2)
		}
	}
}

func TestALateAnswerNeverPassesOverAHoldThatIsDue(t *testing.T) {
	s, ticks := afterAnOutage(t, "h"), 0
	for _, delay := range []time.Duration{900 * time.Millisecond, TickEvery, 500 * time.Millisecond, TickEvery} {
		s.farStores(delay, 4*time.Second, func() {
			if ticks++; ticks%7 == 0 {
				s.send(s.batch(fmt.Sprintf("HOLD h%d carol bob 1 EX %d", ticks, 1+ticks%3)))
			}
			for key, e := range s.stateAt(s.last()) {
				if logentry.Urgent(e) && e.Due <= s.seq.swept.lowest {
					t.Fatalf("%s is open and due at %d, though all holds have ended through %d", key, e.Due, s.seq.swept.lowest)
				}
			}
		})
	}
	if s.seq.holdsMayBeOverdue() {
		t.Error("holds may still be overdue")
	}
}
