package sequencer

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/engine/schema"
	"holdout/internal/format"
	"holdout/internal/lab/known"
	"holdout/internal/logpos"
	"holdout/internal/wire"
)

// holdsIn answers a wire.StepHolds.
func holdsIn(state map[string]engine.Effect, at logpos.Index, f *wire.Fetch) *wire.Fetched {
	page, step := &wire.Fetched{ID: f.ID, At: at, Postings: new(wire.PostingPage)}, f.Postings
	for _, key := range slices.Sorted(maps.Keys(state)) {
		e := state[key]
		if len(page.Keys) < step.Limit && schema.IsOpenHold(e.Key, e.Value) && bytes.Equal(schema.PayerOfHold(e.Key, e.Value), step.Account) &&
			step.Partitions.Has(cluster.PartitionOf(cluster.KnownSecret, e.Key)) {
			page.Keys, page.Values = append(page.Keys, e.Key), append(page.Values, e.Value)
		}
	}
	return page
}

// beforeTheSweepStops opens the accounts. The tests then lose every answer of the sweep, so it gets ever further behind.
func beforeTheSweepStops(t *testing.T, lines ...string) *stream {
	r := newRig(t)
	r.active = format.Sixth
	s := r.register()
	s.do(append([]string{"OPEN alice 100", "OPEN bob 0", "OPEN carol 100"}, lines...)...)
	s.now += 15 * time.Second
	return s
}

func TestADeclineDoesNotWaitForOtherPayersOverdueHolds(t *testing.T) {
	s := beforeTheSweepStops(t, "HOLD h alice bob 100 EX 1", "HOLD long carol bob 60 EX 86400", "HOLD endless carol bob 10")
	s.wantNoFunds(s.insist("TRANSFER first carol bob 70", TickEvery, lost))
	for i := range 200 { // the watermark is renewed in time
		s.tick()
		s.wantNoFunds(s.try(fmt.Sprintf("TRANSFER t%d carol bob 70", i), lost))
	}
	if !s.seq.holdsMayBeOverdue() {
		t.Fatal("the sweep is not behind")
	}
	for end := s.now + 2*payerPatience; s.now < end; s.settleThrough(lost) {
		s.tick()
	}
	if p := s.seq.payers; len(p.byName)+len(p.turns)+len(p.searches)+len(p.questions) > 0 {
		t.Errorf("payers are still remembered: %+v", p)
	}
}

func TestAPayersOverdueHoldsAreReleasedAheadOfTheSweep(t *testing.T) {
	for _, holds := range []int{1, 3 * fewHolds} {
		lines := []string{fmt.Sprint("OPEN dave ", holds)}
		for i := range holds {
			lines = append(lines, fmt.Sprintf("HOLD h%d dave bob 1 EX 1", i))
		}
		s := beforeTheSweepStops(t, lines...)
		s.want(s.insist(fmt.Sprint("TRANSFER t dave bob ", holds), time.Second, lost), 0)
	}
}

func TestOnePayersProofDecidesNothingForAnother(t *testing.T) {
	s := beforeTheSweepStops(t, "HOLD h alice bob 100 EX 1", "HOLD long carol bob 60 EX 86400")
	s.wantNoFunds(s.insist("TRANSFER poor carol bob 70", TickEvery, lost))
	s.wantDeferred(s.try(payment, lost))
}

func TestAPayersWatermarkNeverPassesOverAnOpenHold(t *testing.T) {
	s := beforeTheSweepStops(t, "HOLD long carol bob 60 EX 86400")
	var applied []logpos.Index
	for tick := range 400 {
		s.tick()
		if tick%23 == 0 {
			s.send(s.batch(fmt.Sprintf("HOLD h%d carol bob 1 EX %d", tick, 1+tick%3)))
		}
		s.send(s.batch(fmt.Sprintf("TRANSFER t%d carol bob 70", tick)))
		for len(s.questions) > 0 {
			s.deliver(slices.DeleteFunc(s.takeAnswers(), func(a answer) bool { _, is := a.message.(*wire.Nominees); return is })...)
		}
		s.release()
		if applied = append(applied, s.last()); tick%50 == 0 || tick%50 > 28 { // the stores are up to 0.7 s behind
			s.applied = applied[tick]
		}
		for key, e := range s.stateAt(s.last()) {
			if through := s.seq.payers.byName["carol"].through; schema.IsOpenHold(e.Key, e.Value) && e.Due <= through {
				t.Fatalf("%s is open and due at %d, though its payer's holds have ended through %d", key, e.Due, through)
			}
		}
	}
	if s.seq.payers.byName["carol"].through < s.seq.overdueBefore() {
		t.Error("the payer's holds may still be overdue")
	}
}

func TestOnlyWholeListsFromAllStoresProveThatAPayerHasNoOverdueHold(t *testing.T) {
	for name, spoil := range map[string]func(*wire.Fetched){
		"the store fails":             func(m *wire.Fetched) { m.Failure = "no index" },
		"the store is behind":         func(m *wire.Fetched) { m.At = 1 },
		"it is of a later term":       func(m *wire.Fetched) { m.Term++ },
		"the page is cut short":       func(m *wire.Fetched) { m.Postings.More = true },
		"it answers another question": func(m *wire.Fetched) { m.ID += 1 << 20 },
	} {
		t.Run(name, func(t *testing.T) {
			s := beforeTheSweepStops(t, "HOLD h alice bob 100 EX 1")
			s.meddleWithHolds = func(m *wire.Fetched) {
				if len(m.Keys) > 0 {
					m.Keys, m.Values = nil, nil
					spoil(m)
				}
			}
			s.wantDeferred(s.insist(payment, 2*time.Second, lost))
			s.meddleWithHolds = nil
			s.want(s.insist(payment, 2*payerPatience, lost), 0)
		})
	}
}

func TestStoresThatLackAHoldProveNothingOfItsPayer(t *testing.T) {
	s := beforeTheSweepStops(t, "HOLD h alice bob 100 EX 1")
	s.applied = 1
	s.elect(s.last())
	for range 3 {
		s.seq.payerIsSwept([]byte("alice"))
		s.tick()
		s.fetch()
	}
	if s.seq.payerIsSwept([]byte("alice")) {
		t.Fatal("the payer passes for one without an overdue hold")
	}
	s.want(s.insist(payment, time.Second, lost), 0)
}

func TestAPayerWithVeryManyHoldsWaitsForTheSweep(t *testing.T) {
	const holds = 3 * manyHolds // at two stores
	lines := []string{fmt.Sprint("OPEN dave ", holds)}
	for i := range holds {
		lines = append(lines, fmt.Sprintf("HOLD h%d dave bob 1 EX 86400", i))
	}
	s := beforeTheSweepStops(t, lines...)
	var seen error
	if s.insist("TRANSFER t dave bob 1", 4*TickEvery, lost).Kind == engine.KindDeferred {
		seen = errors.New("the decline is deferred, though none of the payer's holds is due")
	}
	known.Bug(t, "holds-are-made-faster-than-they-expire", "is deferred", seen)
}
