package store

import (
	"crypto/rand"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/engine"
	"holdout/internal/lab/simtest"
	"holdout/internal/lab/storetest"
	"holdout/internal/store/checkpoint"
	"holdout/internal/store/db"
	"holdout/internal/store/lsm"
)

// Pebble retries its own compaction at once, so one that reclaim has asked for does not get its turn.
func TestDeletionsAreFlushedWhileACompactionWaitsForRoom(t *testing.T) {
	simtest.Run(t, testDeletionsAreFlushedWhileACompactionWaitsForRoom)
}

func testDeletionsAreFlushedWhileACompactionWaitsForRoom(t *testing.T) {
	r, dir := newRig(t), t.TempDir()
	disk := newSmallDisk(dir, 1<<30)
	s := r.startOn("one/store-0", dir, disk)
	var deletions []engine.Effect
	for i := range 100 {
		value := make([]byte, 30_000)
		rand.Read(value)
		deletions = append(deletions, engine.Effect{Key: storetest.Key(engine.NamespaceKey, i)})
		r.Add(engine.Effect{Key: deletions[i].Key, Value: value})
	}
	s.awaitFlushed(r.Last())
	database := s.databases.Current()
	disk.capacity.Store(11 << 19)
	r.eventually("it is short of space", func() bool { return s.report().ShortOfSpace() })
	for range lsm.CompactAtRuns {
		if database.Whitebox().Pebble().Metrics().Levels[0].Sublevels < lsm.CompactAtRuns {
			last := r.Add()
			r.eventually("Pebble has the entry", func() bool { return database.CommittedIndex() >= last })
			if err := database.Whitebox().Pebble().Flush(); err != nil {
				t.Fatal(err)
			}
		}
	}
	s.awaitFlushed(r.Add(deletions[0]))
	time.Sleep(3 * r.tuning.FlushEvery) // for reclaim to ask
	r.Add(deletions[1:]...)
	r.workUntil("it has room", func() bool { return !s.report().ShortOfSpace() })
}

func TestACompactionThatFoundNoRoomIsTriedAgain(t *testing.T) {
	simtest.Run(t, testACompactionThatFoundNoRoomIsTriedAgain)
}

func testACompactionThatFoundNoRoomIsTriedAgain(t *testing.T) {
	r, dir := newRig(t), t.TempDir()
	disk := &hiccupDisk{smallDisk: newSmallDisk(dir, 1<<30)}
	s := r.startOn("one/store-0", dir, disk)
	var deletions []engine.Effect
	for i := range 100 {
		value := make([]byte, 30_000)
		rand.Read(value)
		r.Add(engine.Effect{Key: storetest.Key(engine.NamespaceKey, i), Value: value})
		if i > 0 {
			deletions = append(deletions, engine.Effect{Key: storetest.Key(engine.NamespaceKey, i)})
		}
	}
	s.awaitFlushed(r.Last())
	s.awaitFlushed(r.Add(deletions...))
	r.eventually("it has measured its data", func() bool { return s.report().Bytes > 2<<20 })
	disk.armed.Store(true)
	disk.capacity.Store(8 << 20)
	// It must not take until the store gives up its past, which starts a compaction too.
	r.within(checkpoint.StuckFlushes/2*r.tuning.FlushEvery+db.MeasureDiskEvery, "it has compacted", func() bool { return !disk.armed.Load() && s.report().Bytes < 1<<20 })
}

// hiccupDisk has no room for one compaction.
type hiccupDisk struct {
	*smallDisk
	armed atomic.Bool
}

func (d *hiccupDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == lsm.CompactionWrites && d.armed.Swap(false) {
		return nil, lsm.ErrNoSpaceToCompact
	}
	return d.smallDisk.Create(name, category)
}
