package checkpoint

import (
	"errors"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"holdout/internal/format"
	"holdout/internal/lab/simdisk"
	"holdout/internal/lab/simtest"
	"holdout/internal/lab/storetest"
	"holdout/internal/storage/datadir"
	"holdout/internal/store/db"
)

// payWhileSyncsHang opens a database, and writes three redo files of which none is synced until release is called.
func (s *payingStore) payWhileSyncsHang(disk *simdisk.FS) (d *db.DB, release func()) {
	released := make(chan struct{})
	d = s.open(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if storetest.IsSync(op) && strings.Contains(op.Path, RedoPrefix) {
			<-released
		}
		return nil
	})))
	for entry := range 6 {
		Of(d).rotate.Store(entry%2 == 0)
		s.pay(d, 20, format.Fifth)
		time.Sleep(200 * time.Millisecond)
	}
	return d, func() { close(released) }
}

func TestTheRedoLogGoesOnIntoNewFilesWhileASyncHangs(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, disk := newPayingStore(t, 1, 1), simdisk.New()
		d, release := s.payWhileSyncsHang(disk)
		if logged := Of(d).Logged().Index; logged != db.Genesis || d.CommittedIndex() != db.Genesis {
			t.Errorf("before any sync it reports index %d as logged, and has committed %d", logged, d.CommittedIndex())
		}
		random := rand.New(rand.NewPCG(1, 2))
		var left []*vfs.MemFS
		for _, percent := range []int{100, 90, 90, 70, 70, 50, 0} {
			left = append(left, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}))
		}
		release()
		time.Sleep(100 * time.Millisecond)
		left = append(left, disk.CrashClone(vfs.CrashCloneCfg{}))
		must(t, d.Close(false))

		for i, disk := range left {
			d := s.open(simdisk.Wrap(disk))
			end := Of(d).Logged().Index
			if (i == 0 || i == len(left)-1) && end != s.Last() {
				t.Errorf("crash %d leads to index %d of %d", i, end, s.Last())
			}
			s.expectEntries(Of(d), end)
			must(t, d.Close(false))
		}
	})
}

func TestATailThatACrashLeftUnsyncedIsSyncedBeforeItCounts(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, disk := newPayingStore(t, 1, 1), simdisk.New()
		d, release := s.payWhileSyncsHang(disk)
		cached, rebooted := disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 2))}), simdisk.Wrap(disk.CrashClone(vfs.CrashCloneCfg{}))
		set := Of(d)
		names, err := cached.List(set.dir)
		must(t, err)
		for _, name := range names { // a clone has nothing unsynced, so those files are written to it again
			if strings.HasPrefix(name, RedoPrefix) {
				data, err := datadir.ReadFileOn(cached, set.Path(name))
				must(t, err)
				file, err := rebooted.Create(set.Path(name), vfs.WriteCategoryUnspecified)
				must(t, err)
				_, err = file.Write(data)
				must(t, errors.Join(err, file.Close()))
			}
		}
		release()
		must(t, d.Close(false))

		for _, after := range []string{"the crash", "a power cut that follows it"} {
			d := s.open(rebooted)
			if logged := Of(d).Logged().Index; logged != s.Last() {
				t.Errorf("after %s it has index %d of %d", after, logged, s.Last())
			}
			rebooted = simdisk.Wrap(rebooted.CrashClone(vfs.CrashCloneCfg{}))
			must(t, d.Close(false))
		}
	})
}
