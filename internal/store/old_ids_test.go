package store

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/lab/simtest"
	"holdout/internal/lab/storetest"
	"holdout/internal/store/storedir"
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

// The partition has more ids than a digest sorts without a scratch file, for which such a disk has no room.
func TestADiskThatIsLowOnSpaceCostsAReturnNoOldIDs(t *testing.T) {
	t.Parallel()
	var ids []engine.Effect
	for n, key := uint64(0), []byte{engine.NamespaceID}; len(ids) < 66_000; n++ {
		if key = binary.BigEndian.AppendUint64(key[:1], n); cluster.PartitionOf(cluster.KnownSecret, key) == 0 {
			ids = append(ids, engine.Effect{Key: slices.Clone(key)})
		}
	}
	for _, low := range []string{"the source", "the receiver"} {
		t.Run(low, simtest.Subtest(func(t *testing.T) {
			a, ids := newAbsence(t), slices.Clone(ids)
			a.addMegabytes(16)
			settled := storetest.LastIDEffect(a.postings.Times.Uptime, 0, "RELEASE hold").Value
			for i := range ids {
				ids[i].Value = settled
			}
			a.add(ids)
			a.trade(5, 10)
			a.leave()
			a.trade(2, 6)
			var disk vfs.FS = a.disk
			if low == "the source" {
				a.sources[0].await(a.Last())
				a.sources[0] = a.sources[0].restartOn(newFixedDisk(a.sources[0].crashAfterFlush(), 3*storedir.LeastFree/2))
			} else {
				disk = newFixedDisk(disk, fixedDiskReserve+4<<20)
			}
			s := a.comeBack(disk)
			s.await(a.Last())
			if sent := s.Status().CopiedBytes; sent > uint64(len(ids)) {
				t.Errorf("it was sent %d bytes", sent)
			}
		}))
	}
}
