package wal

import (
	"errors"
	"math"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"holdout/internal/logpos"
	"holdout/internal/voting/protocol"
)

// watched calls see before each operation on a new disk.
func watched(see func(errorfs.OpKind)) vfs.FS {
	return errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		see(op.Kind)
		return nil
	}))
}

func TestOneSyncForAGroupAndNoReadForRecentEntries(t *testing.T) {
	var syncs, reads int
	l := mustOpen(t, Options{CacheBytes: 5000, FS: watched(func(kind errorfs.OpKind) {
		switch kind {
		case errorfs.OpFileSync, errorfs.OpFileSyncData:
			syncs++
		case errorfs.OpFileReadAt:
			reads++
		}
	})})
	syncs = 0
	mustAppend(t, l, single(1, 2000), single(2, 2000), single(3, 2000))
	if _, err := l.Entries(2, 4, math.MaxUint64); err != nil || syncs != 1 || reads != 0 {
		t.Fatalf("%d syncs, %d reads, error %v", syncs, reads, err)
	}
	if _, err := l.Entries(1, 4, math.MaxUint64); err != nil || reads != 1 {
		t.Fatalf("%d reads for an entry that the cache has no room for, error %v", reads, err)
	}
}

func TestEntriesAreCutShortButNeverToNothing(t *testing.T) {
	l := mustOpen(t, small(vfs.NewMem()))
	for i := logpos.Index(1); i <= 30; i++ {
		mustAppend(t, l, single(i, 1000))
	}
	for lo := logpos.Index(1); lo <= 28; lo++ {
		for maxBytes, want := range map[uint64]int{0: 1, 1500: 1, 3500: 3} {
			got, err := l.Entries(lo, 31, maxBytes)
			if err != nil || len(got) != want || !sameEntry(got[0], entry(1, lo, 1000)) {
				t.Fatalf("from %d in %d bytes: %d entries, error %v", lo, maxBytes, len(got), err)
			}
		}
	}
	if _, err := l.Entries(30, 32, 1); !errors.Is(err, raft.ErrUnavailable) {
		t.Fatalf("past the end: %v", err)
	}
}

func TestReadersDoNotWaitForASync(t *testing.T) {
	var duringSync func()
	l := mustOpen(t, Options{CacheBytes: 1, FS: watched(func(kind errorfs.OpKind) {
		if kind == errorfs.OpFileSyncData && duringSync != nil {
			duringSync()
		}
	})})
	mustAppend(t, l, single(1, 10))
	var got []*pb.Entry
	duringSync = func() {
		l.Trim(0)
		got, _ = l.Entries(1, l.Last().Index+1, math.MaxUint64)
	}
	if mustAppend(t, l, single(2, 10)); len(got) != 1 {
		t.Fatalf("read %d entries during the sync of the second", len(got))
	}
}

func TestAWriteThatLeavesAGapPanics(t *testing.T) {
	l := mustOpen(t, small(vfs.NewMem()))
	defer func() {
		if recover() == nil {
			t.Error("no panic")
		}
	}()
	l.Append([]protocol.Write{single(1, 1), single(3, 1)})
}

// On the real disk, where a reused file does change under a reader.
func TestTrimmingBoundsTheDiskBesideReaders(t *testing.T) {
	const keepBytes = 4 * minSegmentBytes
	dir := t.TempDir()
	l, err := Open(dir, Options{LogBytes: keepBytes, CacheBytes: 1})
	if err != nil {
		t.Fatal(err)
	}
	var done atomic.Bool
	var readers sync.WaitGroup
	for range 2 {
		readers.Go(func() {
			for !done.Load() {
				lo := l.Base().Index + 1
				got, err := l.Entries(lo, l.Last().Index+1, math.MaxUint64)
				if err != nil && !errors.Is(err, raft.ErrCompacted) || len(got) > 0 && !sameEntry(got[0], entry(1, lo, 3500)) {
					t.Errorf("reading from %d: %v", lo, err)
					return
				}
			}
		})
	}
	for i := logpos.Index(1); i <= 200 && !t.Failed(); i++ {
		err := l.Append([]protocol.Write{single(i, 3500)})
		l.Trim(l.TrimPoint(keepBytes))
		if bytes := l.Bytes(); err != nil || bytes > keepBytes || i > 20 && bytes < keepBytes-minSegmentBytes {
			t.Errorf("%d bytes after entry %d, error %v", bytes, i, err)
		}
	}
	done.Store(true)
	readers.Wait()
	if err := l.Close(); err != nil {
		t.Fatal(err)
	}
	if names, _ := vfs.Default.List(dir); len(names) > len(l.segments)+maxSpares {
		t.Fatalf("%d segments, and on disk %v", len(l.segments), names)
	}
}

func TestASpareGrowsInStepWithTheTail(t *testing.T) {
	const segmentBytes, entryBytes = 8 * fillStepBytes, fillStepBytes / 4
	l := mustOpen(t, Options{FS: vfs.NewMem(), LogBytes: segmentsPerLog * segmentBytes})
	for i := logpos.Index(1); l.Bytes() < segmentBytes*7/8; i++ {
		mustAppend(t, l, single(i, entryBytes))
		for _, step := l.keeper.nextStep(); step > 0 && l.Err() == nil; _, step = l.keeper.nextStep() {
			runtime.Gosched()
		}
		if info, err := l.files.fs.Stat(l.files.path("1" + spareSuffix)); err == nil && info.Size() > 2*l.Bytes() {
			t.Fatalf("the spare has %d bytes when the tail has %d", info.Size(), l.Bytes())
		}
	}
	spare := l.keeper.takeSpare()
	if info, err := l.files.fs.Stat(l.files.path(spare)); err != nil || info.Size() != segmentBytes {
		t.Fatalf("with the tail nearly full, %s is not whole: %v", spare, err)
	}
}

func TestALogGoesOnWithoutASpareThatTheDiskHasNoRoomFor(t *testing.T) {
	const segmentBytes = 8 * fillStepBytes
	var refused atomic.Int64
	full := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWriteAt && strings.HasSuffix(op.Path, spareSuffix) && !strings.HasSuffix(op.Path, freshSpare) {
			refused.Add(1)
			return syscall.ENOSPC
		}
		return nil
	}))
	l := mustOpen(t, Options{FS: full, LogBytes: segmentsPerLog * segmentBytes})
	for i := logpos.Index(1); l.Bytes() < 2*segmentBytes || refused.Load() < 2; i++ {
		mustAppend(t, l, single(i, fillStepBytes/4))
	}
	if names, _ := full.List(testDir); strings.Count(strings.Join(names, " "), spareSuffix) > 1 {
		t.Errorf("the attempts have left %v", names)
	}
}
