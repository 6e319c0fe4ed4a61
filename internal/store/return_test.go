package store

import (
	"testing"
	"time"

	"holdout/internal/lab/simtest"
	"holdout/internal/store/db"
	"holdout/internal/store/transfer"
	"holdout/internal/wire"
)

// occupySources has them refuse every pull, until free is called.
func (a *absence) occupySources() (free func()) {
	for _, source := range a.sources {
		for range transfer.MaxPartitionsSent {
			source.sender.Slots() <- struct{}{}
		}
	}
	return func() {
		for _, source := range a.sources {
			for range transfer.MaxPartitionsSent {
				<-source.sender.Slots()
			}
		}
	}
}

// Otherwise a copy grows for as long as it lasts, and under load one that has had to wait may never end.
func TestAStoreIsNotSentThePostingsThatItHasFromTheLog(t *testing.T) {
	simtest.Run(t, testAStoreIsNotSentThePostingsThatItHasFromTheLog)
}

func testAStoreIsNotSentThePostingsThatItHasFromTheLog(t *testing.T) {
	a := newAbsence(t)
	pay := func(entries int) {
		a.pay(entries, 0)
		for _, source := range a.sources {
			source.awaitFlushed(a.Last())
		}
	}
	a.pay(1, 0)
	a.leave()
	pay(2)
	free := a.occupySources()
	s := a.comeBack(a.disk)
	a.eventually("it has begun", func() bool { return s.Status().Copies == 1 })
	pay(50)
	a.pay(50, 0) // these are still in the sources' memory
	free()
	a.expectEqual(s)
	sent := s.Status().CopiedBytes
	s.crash()
	if whole := a.wholeCopyBytes(); sent == 0 || sent > whole/10 {
		t.Fatalf("it had missed a fiftieth of the postings, and was sent %d bytes of %d", sent, whole)
	}
}

// Reading the old database through takes as long as a whole copy, and is only for when no peer has the data.
func TestACopyThatMakesWayForTheLogLeavesTheOldDatabaseShut(t *testing.T) {
	simtest.Run(t, testACopyThatMakesWayForTheLogLeavesTheOldDatabaseShut)
}

func testACopyThatMakesWayForTheLogLeavesTheOldDatabaseShut(t *testing.T) {
	a := newAbsence(t)
	a.tuning.CopyRound, a.cluster.MoveRate = 100*time.Millisecond, 1000 // a busy source keeps to that rate
	a.trade(10, 20)
	a.leave()
	a.trade(10, 100)
	a.log("one").end.Store(uint64(a.Last()))
	keepBusy := func() {
		for _, source := range a.sources {
			source.await(a.Last())
			source.fetch(wire.Fetch{})
		}
	}
	keepBusy()
	s := a.comeBack(a.disk)
	a.eventually("it copies", func() bool { keepBusy(); return s.Status().CopiedBytes > 0 })
	a.trade(5, 20)
	a.eventually("it makes way", func() bool { keepBusy(); return s.progress.HeldUp() != nil })
	for range 20 {
		keepBusy()
		time.Sleep(20 * time.Millisecond)
	}
	if s.databases.HasFallback() {
		t.Errorf("it has opened its old database, because %v", s.progress.HeldUp())
	}
	a.log("one").end.Store(uint64(db.Latest))
	a.expectEqual(s)
}
