package wal

import (
	"errors"
	"math/rand/v2"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"holdout/internal/voting/protocol"
)

// fickleDisk runs out of room at random, in the middle of a write.
type fickleDisk struct {
	vfs.FS
	copiesOnWrite bool // so it can refuse a write anywhere, and not only past the end
	refused       func()

	mu     sync.Mutex
	random *rand.Rand
}

type fickleFile struct {
	vfs.File
	disk *fickleDisk
}

func (d *fickleDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 1 << 30}, nil
}

func (d *fickleDisk) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.OpenReadWrite(name, category, options...)
	return fickleFile{file, d}, err
}

func (f fickleFile) WriteAt(data []byte, at int64) (int, error) {
	d := f.disk
	d.mu.Lock()
	refuses, part := d.random != nil && d.random.IntN(8) == 0, 0
	if refuses {
		part = d.random.IntN(len(data))
	}
	d.mu.Unlock()
	if info, _ := f.Stat(); !refuses || !d.copiesOnWrite && at+int64(len(data)) <= info.Size() {
		return f.File.WriteAt(data, at)
	}
	n, _ := f.File.WriteAt(data[:part], at)
	d.refused()
	return n, syscall.ENOSPC
}

func TestAFullDiskCostsTheLogNothingEvenInACrash(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		synctest.Test(t, func(t *testing.T) {
			s, mem, random, refusals := newStory(seed), vfs.NewCrashableMem(), rand.New(rand.NewPCG(seed, 1)), 0
			check := func() {
				s.mu.Lock()
				defer s.mu.Unlock()
				for _, percent := range []int{0, 50, 100} {
					if _, err := s.recovered(crash(mem, percent, random)); err != nil && !t.Failed() {
						t.Errorf("after %d refusals, with %d%% of unsynced blocks kept: %v", refusals, percent, err)
					}
				}
				refusals++
			}
			disk := &fickleDisk{FS: mem, copiesOnWrite: seed%2 == 1, refused: check}
			l := mustOpen(t, small(disk))
			disk.mu.Lock()
			disk.random = rand.New(rand.NewPCG(seed, 2))
			disk.mu.Unlock()
			l.files.full.ctx = t.Context()
			for range 60 {
				if err := s.step(l); err != nil {
					t.Fatal(err)
				}
				check()
			}
			if err := l.Close(); err != nil {
				t.Fatal(err)
			}
		})
	}
}

func TestNoRoomIsWaitedForAfterAFailedSyncOrOnADiskThatClaimsToHaveIt(t *testing.T) {
	t.Parallel()
	for _, kind := range []errorfs.OpKind{errorfs.OpFileSyncData, errorfs.OpFileWriteAt} {
		var failing errorfs.Toggle
		failing.Injector = errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == kind && strings.HasSuffix(op.Path, segmentSuffix) {
				return syscall.ENOSPC
			}
			return nil
		})
		var disk vfs.FS = errorfs.Wrap(vfs.NewMem(), &failing)
		if kind == errorfs.OpFileSyncData {
			disk = &fickleDisk{FS: disk} // which says that it is full
		}
		l := mustOpen(t, small(disk))
		failing.On()
		if err := l.AppendOrWait(t.Context(), []protocol.Write{single(1, 10)}); !errors.Is(err, syscall.ENOSPC) || l.Err() == nil {
			t.Errorf("a write gave %v", err)
		}
	}
}

func TestALogOpensOnAFullDiskAndWritesOnceThereIsRoom(t *testing.T) {
	for _, stamp := range []uint32{0, 7} { // with a first stamp, it would begin a segment on opening
		synctest.Test(t, func(t *testing.T) {
			mem, w, _ := written(t)
			var full errorfs.Toggle
			full.Injector = errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpFileWriteAt {
					return syscall.ENOSPC
				}
				return nil
			})
			full.On()
			options := small(&fickleDisk{FS: errorfs.Wrap(mem, &full)})
			options.Stamp = stamp
			l, done := mustOpen(t, options), make(chan error, 1)
			go func() { done <- l.AppendOrWait(t.Context(), []protocol.Write{single(41, 10)}) }()
			time.Sleep(time.Minute)
			if err := w.differs(l, 0); err != nil || len(done) > 0 || !l.WaitsForRoom() {
				t.Fatalf("the write does not wait, or the log has changed: %v", err)
			}
			full.Off()
			if err := <-done; err != nil || l.WaitsForRoom() {
				t.Fatalf("with room, the write gave %v", err)
			}
			if err := w.after(single(41, 10)).differs(mustOpen(t, small(crash(mem, 0, nil))), 0); err != nil {
				t.Fatal(err)
			}
		})
	}
}

func TestALogWaitsUnderAQuotaThoughTheDiskClaimsToHaveRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var failing errorfs.Toggle
		failing.Injector = errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileWriteAt {
				return syscall.EDQUOT
			}
			return nil
		})
		l := mustOpen(t, small(errorfs.Wrap(vfs.NewMem(), &failing)))
		failing.On()
		time.AfterFunc(time.Minute, failing.Off)
		if err := l.AppendOrWait(t.Context(), []protocol.Write{single(1, 10)}); err != nil {
			t.Errorf("a write gave %v", err)
		}
	})
}
