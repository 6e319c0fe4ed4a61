package db

import (
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"holdout/internal/clock"
	"holdout/internal/store/lsm"
	"holdout/internal/store/storeconf"
	"holdout/internal/store/storedir"
)

// slowCompactions is a disk on which no compaction gets anywhere until it is let go.
type slowCompactions struct {
	vfs.FS
	begun, letGo chan struct{}
}

func (s slowCompactions) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := s.FS.Create(name, category)
	if category == lsm.CompactionWrites {
		file = slowCompaction{file, s}
	}
	return file, err
}

type slowCompaction struct {
	vfs.File
	disk slowCompactions
}

func (f slowCompaction) Write(b []byte) (int, error) {
	Signal(f.disk.begun)
	<-f.disk.letGo
	return f.File.Write(b)
}

// OpenDir is slow, so that Pebble's timer for compactions rings while it opens.
func (s slowCompactions) OpenDir(name string) (vfs.File, error) {
	dir, err := s.FS.OpenDir(name)
	return slowDir{dir}, err
}

type slowDir struct{ vfs.File }

func (d slowDir) Sync() error {
	time.Sleep(120 * time.Millisecond)
	return d.File.Sync()
}

func TestAStartDoesNotWaitForACompactionThatIsDue(t *testing.T) {
	t.Parallel()
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	files := vfs.NewMem()
	d, err := openOnly(t, files)
	check(err)
	d.pebbleFS.Barred.Store(true)
	for range lsm.HurryAtRuns {
		check(d.initialize(AppliedState{}, d.Partitions()))
	}
	check(d.Close(false))

	disk := slowCompactions{files, make(chan struct{}, 1), make(chan struct{})}
	letGo := time.AfterFunc(10*time.Second, func() { close(disk.letGo) })
	d, err = openOnly(t, disk)
	check(err)
	defer d.Close(false)
	if !letGo.Stop() {
		t.Fatal("the start waited for the compaction")
	}
	defer close(disk.letGo)
	select {
	case <-disk.begun:
	case <-time.After(10 * time.Second):
		t.Fatal("the compaction never came back")
	}
}

func TestAFolderThatCannotBeSyncedFailsTheStartWithoutAPanic(t *testing.T) {
	for healthy := 0; ; healthy++ {
		var syncs atomic.Int64
		disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSync && op.Path == "data" && syncs.Add(1) == int64(healthy+1) {
				return syscall.EIO
			}
			return nil
		}))
		d := &DB{Environment: storeconf.Environment{Dir: storedir.Dir{Files: disk}, Budget: storeconf.DivideMemory(storeconf.MinMemoryBytes), Log: slog.New(slog.DiscardHandler)}}
		d.pebbleFS = lsm.FS{FS: disk, Clock: clock.System()}
		ended := make(chan error, 1) // Pebble reports some failures by stopping the process, and then never returns
		d.Stop = func(err error) { ended <- err }
		go func() { ended <- d.openPebble() }()
		if err := <-ended; err == nil {
			if d.pebble.Close(); healthy == 0 {
				t.Fatal("no sync of the folder was failed")
			}
			return
		} else if !IsSystemError(err) && !(strings.HasPrefix(err.Error(), "the disk failed") && strings.Contains(err.Error(), syscall.EIO.Error())) {
			t.Fatal(err)
		}
	}
}
