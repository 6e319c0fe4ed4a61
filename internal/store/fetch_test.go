package store

import (
	"testing"

	"holdout/internal/engine"
	"holdout/internal/engine/schema"
	"holdout/internal/lab/simtest"
	"holdout/internal/lab/storetest"
	"holdout/internal/store/db"
	"holdout/internal/wire"
)

func TestAReadThatProvesLongLeavesTheWorkersOfShortOnes(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := newRig(t)
		s := r.start("one/store-0")
		var opened, ended []engine.Effect
		for i := range 4 * maxShortSteps * db.ReadsPerStep {
			record, _ := (&schema.Decision{State: schema.StateHeld, From: []byte("abusy"), To: []byte("ashop")}).Append(nil)
			key := storetest.Key(engine.NamespaceID, i)
			opened, ended = append(opened, engine.Effect{Key: key, Value: record}), append(ended, engine.Effect{Key: key})
		}
		r.Add(opened...)
		at := r.Add(ended...)
		s.await(at)
		holdsOf := func(payer string) wire.Fetch {
			return wire.Fetch{At: at, Exact: true, Postings: &wire.PostingStep{Kind: wire.StepHolds, Partitions: s.owned(), Account: []byte(payer), Limit: 5}}
		}
		if answer := s.fetch(holdsOf("abusy")); answer.Failure != "" || len(answer.Keys) > 0 {
			t.Fatalf("the answer is %+v", answer)
		}

		for payer, wantLong := range map[string]bool{"abusy": true, "aquiet": false} {
			f := holdsOf(payer)
			s.wanted.add(&f, patience+s.Clock.Monotonic())
			d, _ := s.databases.Serving()
			if _, err := d.Read(&f, s.pacePostingFetch(&f, true)); (err == errTakesLong) != wantLong {
				t.Errorf("a short read of the holds of %s gives %v", payer, err)
			}
			s.wanted.finish(&f)
		}
	})
}
