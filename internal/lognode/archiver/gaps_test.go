package archiver

import (
	"testing"
	"time"

	"holdout/internal/lab/simtest"
	"holdout/internal/logpos"
)

func (r *rig) trimAll(base logpos.Index) {
	for _, s := range r.sites {
		s.base.Store(uint64(base))
	}
}

func (r *rig) outlastTheLogs() {
	r.cutOffAll(true)
	r.pass(time.Minute)
	r.trimAll(r.released().Index - 10)
	r.cutOffAll(false)
}

func TestWritesBecomeRestorableAgainAfterAGap(t *testing.T) {
	for name, interrupt := range map[string]func(*rig){
		"an outage": (*rig).outlastTheLogs,
		"a forced recovery": func(r *rig) {
			r.mu.Lock()
			defer r.mu.Unlock()
			r.history.Elect(logpos.FirstEra * logpos.EraTerms)
		},
	} {
		t.Run(name, simtest.Subtest(func(t *testing.T) {
			r := settled(t)
			r.storesAnswer.Store(true)
			interrupt(r)
			r.pass(gapAfter + snapshotAfter + 15*time.Second)
			r.expectFresh(2*time.Minute, 3*time.Second)
			r.expectTimeline(true, false, true)
			if n := r.snapshotsAsked.Load(); n != 1 {
				t.Errorf("the logs took %d snapshots", n)
			}
		}))
	}
}

func TestASnapshotThatFailsIsTriedAgainWithLongerPauses(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := settled(t)
		r.outlastTheLogs()
		if r.pass(5 * time.Minute); r.snapshotsAsked.Load() != 3 {
			t.Errorf("the logs tried %d snapshots", r.snapshotsAsked.Load())
		}
		r.storesAnswer.Store(true)
		r.pass(4 * time.Minute)
		r.expectFresh(10*time.Second, 3*time.Second)
	})
}

func TestALogThatWasSilentFillsTheGap(t *testing.T) {
	for name, snapshotMeanwhile := range map[string]bool{"at once": false, "behind a new snapshot": true} {
		t.Run(name, simtest.Subtest(func(t *testing.T) {
			r := rebuiltInAnOutage(t)
			r.storesAnswer.Store(snapshotMeanwhile)
			ash := r.sites["ash"]
			ash.stop()
			ash.silent.Store(true)
			r.cutOffAll(false)
			if r.pass(2 * time.Minute); snapshotMeanwhile {
				r.expectTimeline(true, false, true)
			} else {
				r.expectTimeline(true, false)
			}
			ash.silent.Store(false)
			ash.start("ash")
			r.pass(10 * time.Second)
			r.expectTimeline(true)
			for name, s := range r.sites {
				if s.Status().Gap {
					t.Errorf("%s still reports a gap", name)
				}
			}
			r.expectFresh(10*time.Second, 3*time.Second)
		}))
	}
}

func TestASmallLogGoesOnFromANewSnapshotBeforeItIsTrimmed(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := settled(t)
		r.outlastTheLogs()
		r.snapshot()
		for range 40 { // each log keeps ten seconds
			r.pass(time.Second)
			r.trimAll(max(r.sites["ash"].Base().Index, r.released().Index-100))
		}
		r.expectFresh(10*time.Second, 3*time.Second)
		r.expectTimeline(true, false, true)
	})
}
