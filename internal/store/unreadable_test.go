package store

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"holdout/internal/lab/simtest"
	"holdout/internal/lab/storetest"
	"holdout/internal/store/db"
	"holdout/internal/store/ids"
	"holdout/internal/store/storedir"
)

// badSector fails the reads of one file, until that file is replaced or removed, or its directory is moved away.
type badSector struct {
	path  string
	errno syscall.Errno
	// headOnly spares the reads that do not begin at the file's first byte.
	headOnly bool
	gone     atomic.Bool
	hits     atomic.Int64
}

func (b *badSector) on(disk vfs.FS) vfs.FS {
	return errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		switch op.Kind {
		case errorfs.OpRemove, errorfs.OpRename:
			if strings.HasPrefix(b.path, strings.TrimSuffix(op.Path, ".tmp")) {
				b.gone.Store(true)
			}
		case errorfs.OpFileRead, errorfs.OpFileReadAt:
			if op.Path == b.path && !b.gone.Load() && (op.Offset == 0 || !b.headOnly) {
				b.hits.Add(1)
				return b.errno
			}
		}
		return nil
	}))
}

func (c *lastCopy) pathOf(name string) string { return c.stopped.Dir.Current() + "/" + name }

func TestAnUnreadableFileIsRepairedFromAPeer(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{".sst", db.ManifestPrefix, ".records"} {
		for _, errno := range []syscall.Errno{syscall.EIO, syscall.EBADMSG, syscall.ENODATA} {
			t.Run(kind+" "+errno.Error(), simtest.Subtest(func(t *testing.T) {
				l := newLedger(t, 200, time.Hour)
				l.tuning.ChecksumScanRest = 10 * time.Millisecond
				l.trade(3, 200)
				s := l.start("one/store-0")
				disk := s.crashAfterFlush()
				l.trim("one")
				c := &lastCopy{ledger: l, stopped: s, files: storetest.Contents(disk, s.Dir.Current())}
				s = s.restartOn((&badSector{path: c.pathOf(c.named(kind)), errno: errno, headOnly: true}).on(disk))
				s.awaitProblem("damaged")
				s.expectRefusal()
				l.startSite("two")
				l.expect(s)
			}))
		}
	}
}

func TestTheLastCopyGetsOverAnUnreadableFile(t *testing.T) {
	t.Parallel()
	c := newLastCopy(t)
	c.trim("one")
	for _, name := range []string{c.named(".index"), storedir.ReceiptFile} { // which hold no data of their own
		sector := &badSector{path: c.pathOf(name), errno: syscall.EIO}
		s := c.stopped.restartOn(sector.on(c.with(c.disk, name, c.files[name])))
		if !c.answers(s, name) || s.stop() != nil || sector.hits.Load() == 0 || !sector.gone.Load() {
			t.Fatalf("%s was read %d times, and not made again: %s", name, sector.hits.Load(), s.Status().Problem)
		}
	}
	for _, name := range []string{c.firstTable(), c.named(db.ManifestPrefix), c.named(".records")} { // as when a network disk is away
		sector := &badSector{path: c.pathOf(name), errno: syscall.EIO, headOnly: true}
		s := c.stopped.restartOn(sector.on(c.with(c.disk, name, c.files[name])))
		s.awaitProblem(name + " cannot be read")
		sector.gone.Store(true)
		c.expect(s)
		if err := s.stop(); err != nil || s.Status().Copies > 0 {
			t.Fatalf("%s: %v, after %d copies", name, err, s.Status().Copies)
		}
	}
}

func TestAReadThatFailsForAnotherReasonCondemnsNothing(t *testing.T) {
	simtest.Run(t, testAReadThatFailsForAnotherReasonCondemnsNothing)
}

func testAReadThatFailsForAnotherReasonCondemnsNothing(t *testing.T) {
	l := newLedger(t, 200, time.Hour)
	l.trade(3, 200)
	s := l.start("one/store-0")
	c := &lastCopy{ledger: l, stopped: s, files: storetest.Contents(s.crashAfterFlush(), s.Dir.Current())}
	for _, kind := range []string{".sst", db.ManifestPrefix, ".records", storedir.ReceiptFile} {
		for _, cause := range []error{syscall.ENOMEM, errors.New("something new")} {
			disk := errorfs.Wrap(storetest.DiskWith(t, "/data", c.files), errorfs.InjectorFunc(func(op errorfs.Op) error {
				if (op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt) && strings.Contains(op.Path, kind) {
					return cause
				}
				return nil
			}))
			d, err := openAlone(t, disk)
			if err == nil {
				_ = d.Close(false)
			}
			if !errors.Is(err, cause) || errors.Is(err, db.ErrDamaged) {
				t.Errorf("%v from %s: the start gave %v", cause, kind, err)
			}
		}
	}
}

// Every site applies the same entries, so all would meet a mistake of the program at once.
func TestAnErrorOfUnknownCauseStopsTheStoreAndLeavesItsFiles(t *testing.T) {
	simtest.Run(t, testAnErrorOfUnknownCauseStopsTheStoreAndLeavesItsFiles)
}

func testAnErrorOfUnknownCauseStopsTheStoreAndLeavesItsFiles(t *testing.T) {
	r := newRig(t)
	r.Churn(50)
	r.startSite("two")
	s := r.start("one/store-0")
	s.awaitFlushed(r.Last())
	r.trim("one")
	d := s.databases.Current()
	if err := d.Check(d.Whitebox().PlantInArchive(ids.Record{Key: make([]byte, 5000)})); err == nil || errors.Is(err, db.ErrDamaged) {
		t.Fatalf("an id that is too large gave %v", err)
	}
	if err := <-s.ended; err == nil || !strings.Contains(err.Error(), "unknown cause") {
		t.Fatalf("it ended with %v", err)
	}
	s = s.restartOn(s.Dir.Files)
	if s.expectAll(); s.Status().Copies > 0 {
		t.Error("it has replaced its database")
	}
}

type withoutStatfs struct{ vfs.FS }

func (withoutStatfs) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{}, syscall.ENOSYS
}

func TestAFileSystemThatCannotTellItsRoomStopsNothing(t *testing.T) {
	simtest.Run(t, testAFileSystemThatCannotTellItsRoomStopsNothing)
}

func testAFileSystemThatCannotTellItsRoomStopsNothing(t *testing.T) {
	r := newRig(t)
	s := r.startOn("one/store-0", t.TempDir(), withoutStatfs{vfs.NewMem()})
	for range 3 {
		s.awaitFlushed(r.Churn(20))
	}
	s.expectAll()
}
