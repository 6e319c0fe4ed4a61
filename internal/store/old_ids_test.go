package store

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/engine"
	"holdout/internal/lab/simtest"
	"holdout/internal/lab/storetest"
	"holdout/internal/wire"
)

func TestAStoreThatReturnsWithoutAnOldIDFetchesItBeforeItServes(t *testing.T) {
	simtest.Run(t, testAStoreThatReturnsWithoutAnOldIDFetchesItBeforeItServes)
}

// The store is fed one entry without its id. That stands for a fault that leaves every checksum right.
func testAStoreThatReturnsWithoutAnOldIDFetchesItBeforeItServes(t *testing.T) {
	a := newAbsence(t)
	a.trade(5, 10)
	paid := storetest.LastIDEffect(a.postings.Times.Uptime, 0, "TRANSFER paid nobody else 1")
	a.add(nil)
	spoiled := a.Last()
	a.trade(5, 10)
	a.away = a.startSite("one")[0]
	disk := a.away.crashAfterFlush()

	a.Mu.Lock()
	a.Entries = slices.Clone(a.Entries)
	a.Entries[spoiled].Effects = []engine.Effect{paid}
	a.Mu.Unlock()
	a.trade(5, 10)
	a.sources = a.startSite("two")
	servesWithoutIt := func(s *running) bool {
		defer s.crash()
		s.await(a.Last())
		a.eventually("it serves", func() bool { return s.Status().Serving })
		answer := s.fetch(wire.Fetch{Keys: [][]byte{paid.Key}})
		if answer.Failure != "" {
			t.Fatal(answer.Failure)
		}
		return len(answer.Values[0]) == 0
	}
	if servesWithoutIt(a.comeBack(disk)) {
		t.Error("it serves, and takes a spent id for new")
	}
	if servesWithoutIt(a.comeBack(vfs.NewCrashableMem())) {
		t.Error("a whole copy lacks the id too")
	}
}
