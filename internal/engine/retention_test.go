package engine

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"holdout/internal/format"
)

// newBank is a world in a format, in which the account a has 100 and b has nothing.
func newBank(t testing.TB, v format.Version) *world {
	w := newWorld(t)
	w.x.Activate(v)
	w.expect("OPEN a 100", "1")
	w.expect("OPEN b 0", "1")
	return w
}

func TestALongerRetentionCoversIDsThatHaveSettledAlready(t *testing.T) {
	for _, beforeTheLedger := range []bool{true, false} {
		w := newBank(t, format.Oldest)
		w.expect("TRANSFER forgotten a b 1", "99")
		w.wait(testRetention + time.Second)
		w.expect("TRANSFER t a b 30", "69")
		if w.wait(testRetention - time.Minute); beforeTheLedger {
			w.beforeTheLedger()
		}

		w.x.RaiseRetention(3 * testRetention)
		w.commit()
		w.expect("LOOKUP forgotten", "nil") // its record is still stored
		w.failOver()                        // to a leader whose file has the old setting
		w.wait(2*testRetention + time.Minute)
		w.dropForgotten()
		w.expect("TRANSFER t a b 30", "69")

		if beforeTheLedger { // its record tells only the end of its first retention
			w.wait(testRetention)
		}
		w.wait(time.Second)
		w.expect("LOOKUP t", "nil")
	}
}

// No record is dropped here, so an id that the horizon gave back would show.
func TestAnIDIsKeptForTheRetentionInForceAndNeverComesBack(t *testing.T) {
	w, dice := newBank(t, format.Oldest), rand.New(rand.NewPCG(1, 2))
	settled, forgotten := map[string]Uptime{}, map[string]bool{}
	for step := range 200 {
		id := fmt.Sprint("id", step)
		w.expect("RELEASE "+id, "0")
		settled[id] = w.last.Uptime
		retention := time.Duration(1+dice.IntN(5)) * testRetention
		w.x.RaiseRetention(retention)
		w.x.LowerRetention(retention, 0)
		w.wait(time.Duration(dice.IntN(20)) * time.Hour)
		for id, at := range settled {
			forgotten[id] = forgotten[id] || time.Duration(w.last.Uptime-at) > retention
			if got := show(w.do(mustParse(t, "LOOKUP "+id))); (got == "nil") != forgotten[id] {
				t.Fatalf("at step %d, %s reads %s at the age of %v, under a retention of %v", step, id, got, time.Duration(w.last.Uptime-at), retention)
			}
		}
	}
}

// A batch that is held up on its way must not outlive the ids of its payments.
func TestAShorterRetentionShortensTheLifeOfAStream(t *testing.T) {
	w := newBank(t, format.Oldest)
	b := Batch{Stream: w.x.Register()}
	run := func() Outcome {
		b.Number++
		w.fetch(func() [][]byte { return MissingForBatch(b, w.x) })
		_, outcome := w.x.RunBatch(b)
		return outcome
	}
	w.x.ownRetention = time.Minute
	if outcome := run(); outcome != Ran {
		t.Fatalf("the first batch has outcome %d", outcome)
	}
	if w.wait(time.Minute); run() != Forgotten {
		t.Error("a batch ran after its stream had been silent for the whole retention")
	}
}

func TestPostingsHaveAHorizonOfTheirOwnThatNeverGoesBack(t *testing.T) {
	w := newBank(t, format.Fourth)
	keptFor := func(want time.Duration) {
		t.Helper()
		if w.failOver(); time.Duration(w.last.Uptime-w.last.PostingHorizon()) != want || w.last.IDWindow != testRetention {
			t.Fatalf("the times are %+v, but postings should reach back %v", w.last.Times, want)
		}
		w.x.Activate(w.last.Format)
	}
	w.x.RaisePostingRetention(5 * testRetention)
	w.wait(2 * testRetention)
	keptFor(testRetention) // the stores of that format know only one horizon

	w.x.Activate(format.Fifth)
	w.x.RaisePostingRetention(5 * testRetention)
	w.wait(testRetention)
	keptFor(2 * testRetention)
	w.wait(9 * testRetention)
	keptFor(5 * testRetention)
	for _, setting := range []time.Duration{3 * testRetention, time.Minute} {
		w.x.LowerPostingRetention(setting)
		w.commit()
		keptFor(max(setting, testRetention))
	}
}

func TestTheSumsOfARefundAreRewrittenOnlyWhenSomethingHasChanged(t *testing.T) {
	w := newBank(t, format.Newest)
	w.wait(time.Minute)
	w.expect("TRANSFER t a b 30", "70")
	w.expectCode("", "POST r REFUND t LEGS b a 1")
	w.wait(2 * time.Second)
	w.sweep() // which may find out when the postings lapse
	sweepsFor := func(d time.Duration) (acted int64) {
		for range 20 {
			w.wait(d / 20)
			for key := range w.stored {
				if key[0] == NamespaceRefunds || key[0] == NamespaceRepaid {
					acted += w.execute(Sweep([][]byte{[]byte(key)})).Int
				}
			}
		}
		return acted
	}
	if acted := sweepsFor(testRetention / 2); acted != 0 {
		t.Errorf("in a young cluster it is rewritten %d times", acted)
	}
	w.x.RaiseRetention(20 * testRetention)
	if acted := sweepsFor(19 * testRetention); acted != 1 {
		t.Errorf("after a longer retention it is rewritten %d times", acted)
	}
	if acted := sweepsFor(2 * testRetention); acted != 1 {
		t.Errorf("at the end of that retention it is swept %d times", acted)
	}
}
