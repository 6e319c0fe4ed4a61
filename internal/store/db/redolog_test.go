package db

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/lab/simtest"
	"holdout/internal/lab/storetest"
	"holdout/internal/logpos"
)

type stoppedClock struct{}

func (stoppedClock) Monotonic() time.Duration { return time.Hour }

func (stoppedClock) Wall() time.Time { return time.Unix(1e9, 0) }

// The leader stops writes until the redo log has the earlier ones, so a store that waited for its clock would stop them for good.
func TestEntriesAreLoggedWhileTheClockStandsStill(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		d, err := openWithClock(t, vfs.NewMem(), stoppedClock{})
		if err != nil {
			t.Fatal(err)
		}
		defer d.Close(false)
		h := storetest.NewHistory()
		for h.Churn(5); d.Applied().Index < h.Last(); {
			if err := d.Apply(t.Context(), &h.All()[d.Applied().Index+1]); err != nil {
				t.Fatal(err)
			}
		}
		time.Sleep(d.Tuning.KeepVersions + 2*writerTick)
		synctest.Wait()
		if logged := logpos.Index(d.logged.Load()); logged != h.Last() {
			t.Errorf("it has logged up to index %d of %d", logged, h.Last())
		}
	})
}
