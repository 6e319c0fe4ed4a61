package store

import (
	"crypto/rand"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/engine"
	"holdout/internal/lab/simtest"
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
		deletions = append(deletions, engine.Effect{Key: key(engine.NamespaceKey, i)})
		r.add(engine.Effect{Key: deletions[i].Key, Value: value})
	}
	s.awaitFlushed(r.last())
	database := s.databases.Current()
	disk.capacity.Store(11 << 19)
	r.eventually("it is cramped", func() bool { return s.report().Cramped() })
	for range compactAtRuns {
		if database.whitebox().Pebble().Metrics().Levels[0].Sublevels < compactAtRuns {
			last := r.add()
			r.eventually("Pebble has the entry", func() bool { return database.committedIndex() >= last })
			if err := database.whitebox().Pebble().Flush(); err != nil {
				t.Fatal(err)
			}
		}
	}
	s.awaitFlushed(r.add(deletions[0]))
	time.Sleep(3 * r.tuning.flushEvery) // for reclaim to ask
	r.add(deletions[1:]...)
	r.workUntil("it has room", func() bool { return !s.report().Cramped() })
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
		r.add(engine.Effect{Key: key(engine.NamespaceKey, i), Value: value})
		if i > 0 {
			deletions = append(deletions, engine.Effect{Key: key(engine.NamespaceKey, i)})
		}
	}
	s.awaitFlushed(r.last())
	s.awaitFlushed(r.add(deletions...))
	r.eventually("it has measured its data", func() bool { return s.report().Bytes > 2<<20 })
	disk.armed.Store(true)
	disk.capacity.Store(8 << 20)
	// It must not take until the store gives up its past, which starts a compaction too.
	r.within(stuckFlushes/2*r.tuning.flushEvery+MeasureDiskEvery, "it has compacted", func() bool { return !disk.armed.Load() && s.report().Bytes < 1<<20 })
}

// hiccupDisk has no room for one compaction.
type hiccupDisk struct {
	*smallDisk
	armed atomic.Bool
}

func (d *hiccupDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == compactionWrites && d.armed.Swap(false) {
		return nil, errNoSpaceToCompact
	}
	return d.smallDisk.Create(name, category)
}
