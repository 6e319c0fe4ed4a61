package engine

import (
	"testing"
	"time"

	"holdout/internal/format"
)

func TestNoPostingIsMadeInAPeriodThatAnIdleClusterHasLeftBehind(t *testing.T) {
	for _, step := range []time.Duration{time.Minute, 2 * time.Minute, 48 * time.Hour} {
		for _, newLeader := range []bool{false, true} {
			w := newBank(t, format.Oldest)
			w.wait(time.Hour)
			idle := w.commit()
			ended := uint64(idle.Time.Millis() - time.Minute.Milliseconds())
			if idle.ClosedUntil() != ended {
				t.Fatalf("an idle cluster is closed until %d, want %d", idle.ClosedUntil(), ended)
			}
			if newLeader {
				w.failOver()
			}
			w.x.SetSkew(Skew(-step))
			w.wait(time.Second)
			w.expect("TRANSFER late a b 1", "99")
			if e := w.commit(); e.PostingTime < ended || e.PostingFloor != 0 {
				t.Errorf("after a step of %v, the posting has the time %d and the floor is %d; the period ended at %d", step, e.PostingTime, e.PostingFloor, ended)
			}
		}
	}
}

func TestClocksThatAreBrieflyAheadDoNotFreezeTheTimeOfPostings(t *testing.T) {
	w := newBank(t, format.Oldest)
	w.wait(time.Hour)
	w.x.SetSkew(Skew(365 * 24 * time.Hour))
	w.wait(30 * time.Second)
	w.x.SetSkew(0)
	w.expect("TRANSFER next a b 1", "99")
	if e := w.commit(); int64(e.PostingTime) != e.Time.Millis() {
		t.Errorf("the posting has the time %d at %d", e.PostingTime, e.Time.Millis())
	}
}

func TestPeriodsCloseAfterAnOutageAndAfterClocksAreSetForward(t *testing.T) {
	w := newBank(t, format.Oldest)
	expectClosed := func(when string) {
		e := w.commit()
		if lag := e.Time.OfDay(e.Skew).Millis() - int64(e.ClosedUntil()); lag != time.Minute.Milliseconds() {
			t.Errorf("%s, periods are closed until %d ms ago", when, lag)
		}
	}
	w.waitUnwritable(12 * time.Hour)
	expectClosed("after an outage")
	w.x.SetSkew(Skew(time.Hour))
	w.wait(time.Hour)
	expectClosed("an hour after a step of an hour")
}
