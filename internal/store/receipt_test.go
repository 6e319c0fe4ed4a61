package store

import (
	"errors"
	"holdout/internal/logpos"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"holdout/internal/lab/simdisk"
	"holdout/internal/lab/simtest"
	"holdout/internal/store/checkpoint"
	"holdout/internal/store/db"
	"holdout/internal/store/storeconf"
)

// The power fails before each sync, rename and removal of a store's first start, its flushes and a restart.
func TestNoPowerCutLeavesADatabaseShortOfItsReceipt(t *testing.T) {
	simtest.Run(t, testNoPowerCutLeavesADatabaseShortOfItsReceipt)
}

func testNoPowerCutLeavesADatabaseShortOfItsReceipt(t *testing.T) {
	type cut struct {
		disk *vfs.MemFS
		told logpos.Index
	}
	var (
		mu     sync.Mutex
		cuts   []cut
		told   atomic.Uint64
		random = rand.New(rand.NewPCG(1, 1))
	)
	r, dir, memory := newRig(t), t.TempDir(), simdisk.New()
	r.cluster.Settings.StoreMemoryBytes = storeconf.MinMemoryBytes
	disk := errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
		switch op.Kind {
		case errorfs.OpFileSync, errorfs.OpFileSyncData, errorfs.OpRename, errorfs.OpRemove:
			mu.Lock()
			defer mu.Unlock()
			before := logpos.Index(told.Load())
			for _, percent := range []int{0, 50, 50, 100} {
				cuts = append(cuts, cut{memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}), before})
			}
		}
		return nil
	}))
	var env storeconf.Environment
	for range 3 {
		s := r.startOn("one/store-0", dir, disk)
		for range 3 {
			s.awaitFlushed(r.Churn(5))
			told.Store(uint64(r.Last()))
		}
		if env = s.Environment; s.stop() != nil {
			t.Fatal("it did not stop")
		}
	}
	for n, c := range cuts {
		if testing.Short() && n%9 != 0 {
			continue
		}
		env.Dir.Files = c.disk
		d, err := checkpoint.OpenDB(env, db.AppliedState{}, db.HoldingAll(0, r.cluster.PartitionsOf("one/store-0")))
		if back := (db.RolledBackError{}); errors.As(err, &back) && c.told == 0 && back.To.Index == 0 {
			continue // it was never made, and is made again as any empty store is
		} else if err != nil {
			t.Fatalf("cut %d: %v", n, err)
		}
		if at := d.Applied().Index; d.Close(false) != nil || at < c.told {
			t.Fatalf("cut %d: it is at %d, and had told of %d", n, at, c.told)
		}
	}
}
