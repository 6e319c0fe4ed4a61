package clustersim

import (
	"os"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
)

func TestAFailedScheduleShowsHowItEnded(t *testing.T) {
	ServeSweep(t, func(w *world) {
		for n := range 1000 {
			w.tracef("schedule", "step %d.", n)
		}
		if w.seed == 1 {
			panic("on purpose")
		}
		w.fail(Money, "on purpose")
	})
	t.Parallel()
	wanted := map[uint64][]string{1: {"step 999.", "panic: on purpose", "sweep_test.go:"}, 2: {"step 999.", "BROKEN"}}
	sweep := Sweep{Binary: os.Args[0], Test: t.Name(), Workers: 1, Traces: t.TempDir()}
	for o := range sweep.Run(t.Context(), Seeds(1, 2)) {
		for _, want := range wanted[o.Seed] {
			if text := o.String(); !strings.Contains(text, want) || strings.Contains(text, "step 0.") {
				t.Errorf("the report lacks %q, or has the whole trace: %s", want, text)
			}
		}
	}
}

func TestWideSchedulesGoFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns, began := newTurns(1), make(chan uint64, 3)
		turns.take(1)
		for _, seed := range []uint64{2, WideSeeds, 3} {
			go func() {
				turns.take(seed)
				began <- seed
			}()
			synctest.Wait()
		}
		var order []uint64
		for range 3 {
			if synctest.Wait(); len(began) > 0 {
				t.Fatal("two schedules have one turn")
			}
			turns.give()
			order = append(order, <-began)
		}
		if !slices.Equal(order, []uint64{WideSeeds, 2, 3}) {
			t.Errorf("they began in the order %v", order)
		}
	})
}
