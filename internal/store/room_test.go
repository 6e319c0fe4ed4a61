package store

import (
	"errors"
	"log/slog"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"holdout/internal/api/storeapi"
	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/lab/simtest"
	"holdout/internal/lab/storetest"
	"holdout/internal/logpos"
	"holdout/internal/storage/backupfile"
	"holdout/internal/store/db"
	"holdout/internal/store/digest"
	"holdout/internal/store/storeconf"
	"holdout/internal/store/storedir"
)

func TestACopyLeavesTheReserveOfTheDiskToTheLog(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		a := newAbsence(t)
		a.trade(40, 20)
		a.leave()
		disk := newFixedDisk(vfs.NewMem(), fixedDiskReserve)
		s := a.comeBack(disk)
		a.eventually("a copy begins", func() bool { return s.Status().Copies > 0 })
		a.trade(2, 6)
		time.Sleep(3 * time.Second)
		if status := s.Status(); status.CopiedBytes > 0 || !strings.Contains(status.HeldUp, "no room") || status.Applied.Index != a.Last() {
			t.Errorf("it has copied %d bytes, is at index %d of %d, and is held up by %q", status.CopiedBytes, status.Applied.Index, a.Last(), status.HeldUp)
		}
		if _, bytes := s.Dir.Ballast(); bytes == 0 {
			t.Error("it has no ballast, so it could not start on a full disk")
		}
		disk.free.Store(8 * fixedDiskReserve)
		a.expectEqual(s)
	})
}

func TestARebuildWaitsForTheRoomToBegin(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := newRig(t)
		r.Churn(20)
		r.startSite("two")
		disk := newFixedDisk(nil, 8*fixedDiskReserve)
		disk.FS = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if disk.free.Load() == 0 && op.Kind == errorfs.OpFileWrite {
				return syscall.ENOSPC
			}
			return nil
		}))
		s := r.startOn("one/store-0", t.TempDir(), disk)
		s.awaitFlushed(r.Last())
		r.trim("one")
		time.Sleep(time.Second) // after which it writes nothing more
		disk.free.Store(0)
		s.databases.Current().Quarantine(db.Damaged("a block"))
		r.eventually("it says what it waits for", func() bool { return strings.Contains(s.Status().Problem, "no room") })
		disk.free.Store(8 * fixedDiskReserve)
		s.expectAll()
	})
}

// A database whose disk is full closes without saving, which is right only if a log has its writes.
func TestARestoreThatRunsOutOfRoomFails(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		disk := newFixedDisk(vfs.NewMem(), 8*fixedDiskReserve)
		env := storeconf.Environment{
			Secret: cluster.KnownSecret, Dir: storedir.Dir{Files: disk, Root: "/"}, Budget: storeconf.DivideMemory(storeconf.MinMemoryBytes),
			Tuning: storeconf.DefaultTuning, Clock: simtest.Clock(), Log: slog.New(slog.DiscardHandler), Stop: func(err error) { t.Error(err) },
		}
		for _, freeAtTheEnd := range []uint64{0, 8 * fixedDiskReserve} { // the database learns of new room only later
			err := restoreInto(t.Context(), env, db.HoldingAll(1, cluster.AllPartitions()), backupfile.Moment{}, func(visit backupfile.Visitor) error {
				disk.free.Store(0)
				time.Sleep(2*db.MeasureDiskEvery + db.MeasureDiskEvery/4)
				disk.free.Store(freeAtTheEnd)
				return visit(storetest.Key(engine.NamespaceKey, 1), nil)
			})
			if err == nil || !strings.Contains(err.Error(), "no room") {
				t.Errorf("with %d bytes free, a restore that could not save its records ends with: %v", freeAtTheEnd, err)
			}
		}
	})
}

func TestABackupLetsGoOfTheTablesThatAFullDiskNeeds(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r, disk := newRig(t), newFixedDisk(vfs.NewMem(), 8*fixedDiskReserve)
		s := r.startOn("one/store-0", t.TempDir(), disk)
		s.awaitFlushed(r.addMegabytes(2))
		if _, err := s.pinPosition(t.Context(), storeapi.PinRequest{Backup: 1, At: r.Last(), Partitions: s.owned()}); err != nil {
			t.Fatal(err)
		}
		pin := s.pins.find(1)
		disk.free.Store(0)
		if time.Sleep(3 * time.Second); pin.ctx.Err() != nil {
			t.Fatal("a backup that takes no room was ended")
		}
		disk.free.Store(8 * fixedDiskReserve)
		s.awaitFlushed(r.addMegabytes(1))
		if err := s.databases.Current().Whitebox().Pebble().Compact(t.Context(), []byte{0}, []byte{255}, false); err != nil {
			t.Fatal(err)
		}
		disk.free.Store(0)
		r.eventually("the backup is ended", func() bool { return pin.ctx.Err() != nil })
	})
}

func TestAnAlignmentIsSavedOnANearlyFullDisk(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		disk, end := newFixedDisk(vfs.NewMem(), storedir.LeastBallast), logpos.Position{Term: 3, Index: 9}
		d, err := openAlone(t, disk)
		if err != nil {
			t.Fatal(err)
		}
		time.Sleep(db.MeasureDiskEvery)
		if err := errors.Join(d.Realign(storeapi.Alignment{}, end), d.Close(true)); err != nil {
			t.Fatal(err)
		}
		if d, err = openAlone(t, disk); err != nil {
			t.Fatal(err)
		}
		defer d.Close(false)
		if at := d.Applied().Position; at != end {
			t.Errorf("it is at %v, and not at %v", at, end)
		}
	})
}

func TestADigestLeavesTheLastRoomToTheLog(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := newRig(t)
		r.addMegabytes(2)
		disk := newFixedDisk(vfs.NewMem(), 8*fixedDiskReserve)
		s := r.startOn("one/store-0", t.TempDir(), disk)
		s.awaitFlushed(r.Last())
		settled := storetest.LastIDEffect(1, time.Hour, "RELEASE hold").Value
		sumManyIDs := func() (err error) {
			summer := digest.New(s.Secret, engine.Times{}, digest.ScratchOf(s.databases.Current()), func() error { return nil })
			defer summer.Close()
			for i := 0; i < 70_000 && err == nil; i++ {
				err = summer.Add(storetest.Key(engine.NamespaceID, i), settled, 0)
			}
			return err
		}
		for free, want := range map[uint64]error{fixedDiskReserve: nil, 3 * storedir.LeastFree / 2: digest.ErrNoRoom} {
			if disk.free.Store(free); sumManyIDs() != want {
				t.Errorf("with %d bytes free, a digest does not end with %v", free, want)
			}
		}
		disk.free.Store(8 * fixedDiskReserve)
	})
}
