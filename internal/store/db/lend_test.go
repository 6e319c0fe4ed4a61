package db

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/cluster"
	"holdout/internal/lab/simtest"
	"holdout/internal/store/storeconf"
	"holdout/internal/store/storedir"
)

func TestPebblesCacheShrinksAsTheTableOutgrowsItsShare(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		budget := storeconf.DivideMemory(storeconf.MinMemoryBytes)
		budget.Lent = budget.Cache / 2
		d, err := Open(storeconf.Environment{
			Secret: cluster.KnownSecret, Dir: storedir.Dir{Files: vfs.NewMem(), Root: "/"}, Budget: budget, Tuning: storeconf.DefaultTuning,
			Clock: simtest.Clock(), Log: slog.New(slog.DiscardHandler), Stop: func(err error) { t.Error(err) },
		}, AppliedState{}, HoldingAll(0, cluster.AllPartitions()))
		if err != nil {
			t.Fatal(err)
		}
		defer d.Close(false)
		d.cancel() // so that the test alone observes
		<-d.written
		accounts := 0
		cacheBeside := func(tableBytes int64) int64 {
			for ; d.table.Bytes() < tableBytes && accounts < 1_000_000; accounts++ {
				key := fmt.Appendf(nil, "a%d", accounts)
				d.table.Put(key, cluster.KeyHash(d.Secret, key), make([]byte, 40), 1)
			}
			d.observePebble()
			for d.observationsWanted.Load() > 0 {
				time.Sleep(time.Millisecond)
			}
			return d.blocks.Budget()
		}
		if cache := cacheBeside(budget.Records / 2); cache != budget.Cache {
			t.Errorf("beside a small table, Pebble has %d bytes of its %d", cache, budget.Cache)
		}
		cache := cacheBeside(d.table.MaxBytes())
		if table := d.table.Bytes(); table <= budget.Records || table+cache > budget.Records+budget.Cache {
			t.Errorf("a full table has %d bytes and Pebble %d, of %+v", table, cache, budget)
		}
	})
}
