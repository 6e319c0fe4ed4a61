package store

import (
	"runtime/debug"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/lab/simtest"
	"holdout/internal/lab/storetest"
	"holdout/internal/store/db"
	"holdout/internal/store/storeconf"
)

// briefly is a disk that is full for one write: that of the ids of an arriving piece, of which it takes a part.
type briefly struct {
	vfs.FS
	armed     atomic.Bool
	anyWriter bool // not only that of an arriving piece
}

type brieflyFile struct {
	vfs.File
	disk *briefly
}

func (b *briefly) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := b.FS.Create(name, category)
	if err == nil && strings.HasSuffix(name, ".records") {
		file = &brieflyFile{file, b}
	}
	return file, err
}

func (f *brieflyFile) Write(data []byte) (int, error) {
	if f.disk.armed.Load() && (f.disk.anyWriter || strings.Contains(string(debug.Stack()), "(*DB).Ingest")) && f.disk.armed.Swap(false) {
		time.Sleep(100 * time.Millisecond) // the writer queues up behind it
		n, _ := f.File.Write(data[:len(data)/2])
		return n, syscall.ENOSPC
	}
	return f.File.Write(data)
}

// The writer must not go on with the archive, and have Pebble flush a manifest that vouches for the torn blocks.
// It runs on the real clock, because its disk sleeps while the writer waits for a mutex.
func TestAFailedAppendDuringAMoveDamagesNothing(t *testing.T) {
	for try := range 4 { // it takes a flush that is due just then
		t.Run("", func(t *testing.T) {
			t.Parallel()
			l := newLedger(t, 20_000, time.Hour)
			l.tuning.FlushEvery = 30 * time.Millisecond
			l.tuning.AbandonAfter = time.Hour // a real store's exit frees Pebble's lock, but here only its closing does
			l.trade(100, 20)
			source, disk := l.start("one/store-0"), &briefly{FS: vfs.NewMem()}
			s := l.startOn("two/store-0", t.TempDir(), disk)
			source.await(l.Last())
			s.awaitFlushed(l.Last())
			own := s.owned()

			disk.armed.Store(true)
			l.place(s.self, partitionRange(0, 256), s)
			l.eventually("the store stops", func() bool {
				l.trade(1, 20)
				return len(s.ended) > 0
			})
			if err := <-s.ended; err == nil || !strings.Contains(err.Error(), "the disk failed") {
				t.Fatalf("set-up: it ended with %v", err)
			}

			source.stop() // as at the last site, nobody else has what this store held
			s = s.restartOn(disk)
			if d, err := s.databases.Serving(); err != nil || own.Without(d.Served()).Len() > 0 {
				t.Fatalf("try %d: the disk has room again, and the store has lost its own partitions: %v", try, err)
			}
		})
	}
}

// It runs on the real clock, because its disk sleeps while the writer waits for a mutex.
func TestNoCommitFollowsOneThatFailed(t *testing.T) {
	r := newRig(t)
	disk := &briefly{FS: vfs.NewMem(), anyWriter: true}
	s := r.openOn("one/store-0", t.TempDir(), disk)
	d := s.databases.Current()
	defer func() { _, _, _ = d.Close(false), s.network.Close(), s.folder.Close() }()
	disk.armed.Store(true)
	id := storetest.LastIDEffect(storetest.UptimeAt(1), time.Hour, "OPEN a 1", "OPEN b 0", "TRANSFER t a b 1")
	if first, second := d.Whitebox().Plant(id), d.Whitebox().Seal(); first == nil || second == nil {
		t.Fatalf("the commits gave %v, and then %v", first, second)
	}
}

// Server.fail marks the replica as condemned, and only then wakes Run, which stops the applier. An applier that gets a turn
// in between must not take the mark for damage. Here Run is left out, so that it always gets one.
func TestAFailedDiskBeginsNoRebuild(t *testing.T) {
	simtest.Run(t, testAFailedDiskBeginsNoRebuild)
}

func testAFailedDiskBeginsNoRebuild(t *testing.T) {
	r := newRig(t)
	r.Churn(50)
	r.startSite("two")
	first := r.start("one/store-0")
	left := first.crashAfterFlush()
	r.trim("one")

	s := r.openOn(first.self, first.dir, left)
	s.fail(db.ExplainStop(syscall.ENOSPC))
	for a, end := s.applier, time.Now().Add(time.Second/4); time.Now().Before(end); time.Sleep(storeconf.PollEvery) {
		_ = a.maintain(t.Context())
	}
	rebuilding := s.databases.Current().Partitions().Rebuilding
	_ = s.databases.Current().Close(false)
	_, _ = s.network.Close(), s.folder.Close()
	if rebuilding {
		t.Fatal("a write failed, and the store gave up its intact database for an empty one")
	}
}
