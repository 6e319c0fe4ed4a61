package store

import (
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/lab/simtest"
	"holdout/internal/lab/storetest"
	"holdout/internal/logpos"
	"holdout/internal/wire"
)

// recordRepair has the rig's layout say that a store was repaired at the end of the history.
func (r *rig) recordRepair(repaired cluster.Process) {
	r.cluster = r.cluster.Clone()
	r.cluster.Version++
	for name, store := range r.cluster.AllStores() {
		if name == repaired {
			store.Repaired = r.All()[r.Last()].Position
		}
	}
}

// Its log is trimmed past the repair, and its layout is still that of the image.
func TestAnImageFromBeforeARepairInheritsNothingOnItsLogsWord(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		a := newAbsence(t)
		a.trade(20, 20)
		a.sources, a.away = a.startSite("two"), a.startSite("one")[0]
		a.away.awaitFlushed(a.Last())
		if err := a.away.databases.Current().Whitebox().Plant(storetest.LastIDEffect(a.postings.Times.Uptime, time.Hour, "RELEASE surplus")); err != nil {
			t.Fatal(err)
		}
		a.trade(1, 1)
		image := a.away.crashAfterFlush()
		a.trade(2, 2)
		repair := a.Last()
		a.trade(2, 2)
		a.log("one").silent.Store(true)
		s := a.comeBack(image)
		a.eventually("a copy begins", func() bool {
			s.send(&wire.Apply{Base: a.Last(), Repaired: repair})
			return s.Status().Copies > 0
		})
		a.log("one").silent.Store(false)
		a.expectEqual(s)
	})
}

func TestNoStoreCopiesFromAnImageFromBeforeARepair(t *testing.T) {
	for name, hearsItsLog := range map[string]bool{"as a last resort": true, "while its log is down": false} {
		t.Run(name, simtest.Subtest(func(t *testing.T) {
			r := newRig(t)
			r.Churn(20)
			s := r.startSite("one")[0]
			image := s.crashAfterFlush()
			r.trim("two")
			r.Churn(5)
			r.recordRepair(s.self)
			r.trim("one")
			r.log("one").silent.Store(!hearsItsLog)
			s.restartOn(image)
			needy := r.start("two/store-0")
			needy.awaitProblem("image from before a repair")
			r.startSite("three")
			needy.expectAll()
		}))
	}
}

func TestAStoreThatARecoveryTookBackBeforeItsRepairIsCopiedFrom(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := newRig(t)
		end := r.Churn(20)
		s := r.startSite("one")[0]
		disk := s.crashAfterFlush()
		r.recoverAt(r.All()[end].Position)
		r.cluster.Sites[0].Stores[0].Repaired = logpos.Position{Term: r.All()[end].Position.Term, Index: end + 5}
		r.restartLog("one")
		s.restartOn(disk)
		r.trim("two")
		r.start("two/store-0").expectAll()
	})
}
