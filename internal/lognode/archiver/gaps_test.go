package archiver

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"filippo.io/age"

	"holdout/internal/cluster"
	"holdout/internal/lab/backuptest"
	"holdout/internal/lab/simtest"
	"holdout/internal/logpos"
	"holdout/internal/storage/backuprepo"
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

// leaveAGap stops ash, and lets the others archive without the entries that only it has.
func (r *rig) leaveAGap() *site {
	r.rebuildInAnOutage()
	ash := r.sites["ash"]
	ash.stop()
	ash.silent.Store(true)
	r.cutOffAll(false)
	r.pass(time.Minute)
	return ash
}

func TestALogWithRetiredKeysFillsNoGap(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := newRig(t)
		newKey := func() (age.Identity, *cluster.Backup) {
			key, err := age.GenerateX25519Identity()
			r.must(err)
			return key, &cluster.Backup{URL: "/memory", Recipients: []string{key.Recipient().String()}}
		}
		_, retired := newKey()
		key, current := newKey()
		r.restartAll(backuptest.NewBucket(), current)
		r.snapshot()
		r.pass(20 * time.Second)
		ash := r.leaveAGap()
		reader, err := backuprepo.Open(t.Context(), r.bucket, key)
		r.must(err)
		for _, ash.settings = range []*cluster.Backup{retired, current} {
			ash.stop()
			ash.start("ash")
			r.pass(15 * time.Second)
			v, err := reader.Verify(t.Context(), true)
			r.must(err)
			if filled := len(v.Timeline()) == 1; filled != (ash.settings == current) {
				t.Errorf("the timeline is %+v", v.Timeline())
			}
		}
	})
}

func TestAFillEndsWithItsGap(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := settled(t)
		ash := r.leaveAGap()
		before := r.expectTimeline(true, false).Segments
		gaps, _, err := r.repository().Gaps(t.Context(), backuprepo.Position{})
		r.must(err)
		ash.start("ash")
		r.pass(10 * time.Second)
		for _, s := range r.expectTimeline(true).Segments {
			if end := gaps[0].Next.After; !slices.Contains(before, s) && s.After < end && end < s.Last.Index {
				t.Errorf("%+v goes on beyond the gap, which ends at %d", s, end)
			}
		}
	})
}

func TestALogThatReturnsKeepsAGapsEntriesUntilItHasFilledIt(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := settled(t)
		ash := r.leaveAGap()
		returned := r.released().Index
		ash.start("ash")
		for range 15 {
			ash.base.Store(uint64(max(ash.Base().Index, min(returned, ash.Spares(false)))))
			r.pass(time.Second)
		}
		if r.expectTimeline(true); ash.Base().Index != returned {
			t.Errorf("the log still begins at %v", ash.Base())
		}
		ash.cutOff.Store(true)
		if r.pass(10 * time.Second); ash.Spares(false) < r.released().Index || ash.Spares(true) >= r.released().Index {
			t.Errorf("in an outage it spares %d as a voter, and else %d", ash.Spares(false), ash.Spares(true))
		}
	})
}

func TestARunningClusterMendsARepositoryThatGoesBackAsAWhole(t *testing.T) {
	for _, trimmed := range []bool{false, true} {
		t.Run(fmt.Sprint("the logs are trimmed: ", trimmed), simtest.Subtest(func(t *testing.T) {
			r := settled(t)
			earlier := r.bucket.Clone()
			r.pass(30 * time.Second)
			r.snapshot()
			if trimmed {
				r.trimAll(r.released().Index)
			}
			r.pass(10 * time.Second)
			r.goBackTo(earlier)
			if r.pass(gapAfter + 10*time.Second); r.best().Gap != trimmed {
				t.Fatalf("the status is %+v", r.best())
			}
			r.storesAnswer.Store(true)
			r.pass(4 * snapshotAfter)
			r.expectFresh(10*time.Second, 3*time.Second)
			if trimmed {
				r.expectTimeline(true, false, true)
			} else {
				r.expectTimeline(true)
			}
		}))
	}
}

// goBackTo puts an earlier copy in the place of the repository, while the archivers are idle.
func (r *rig) goBackTo(earlier backuptest.Bucket) {
	synctest.Wait()
	for _, name := range r.bucket.Names("") {
		if data, err := earlier.Get(r.t.Context(), name); err == nil {
			r.must(r.bucket.Put(r.t.Context(), name, data))
		} else {
			r.must(r.bucket.Delete(r.t.Context(), name))
		}
	}
}
