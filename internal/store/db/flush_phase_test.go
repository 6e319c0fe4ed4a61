package db

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/lab/storetest"
	"holdout/internal/logpos"
	"holdout/internal/store/storeconf"
)

// The log asks all stores for a flush at once. If they kept in step from then on, their flushes would compete with payments together.
func TestStoresThatHaveFlushedTogetherDoNotStayInStep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const step = 100 * time.Millisecond
		every := storeconf.DefaultTuning.FlushEvery
		h := storetest.NewHistory()
		h.ChurnSmall(int(5 * every / step))
		entries := h.All()[1:]
		stores := make([]*DB, 12) // so many random phases all fall into a fifth of the interval once in four million runs
		for i := range stores {
			d, err := openOnly(t, vfs.NewMem())
			must(t, err)
			defer d.Close(false)
			stores[i] = d
		}
		// run applies entries for a time, and tells when each store flushed.
		run := func(length time.Duration, asked bool) [][]time.Duration {
			flushes, flushed := make([][]time.Duration, len(stores)), make([]logpos.Index, len(stores))
			for now := time.Duration(0); now < length; now += step {
				for i, d := range stores {
					must(t, d.Apply(t.Context(), &entries[0]))
					if asked {
						d.AwaitFlushOf(d.CommittedIndex())
					}
					if now > 0 && d.FlushedIndex() != flushed[i] {
						flushes[i] = append(flushes[i], now)
					}
					flushed[i] = d.FlushedIndex()
				}
				entries = entries[1:]
				time.Sleep(step)
			}
			return flushes
		}
		run(every, true)
		run(every/5, false) // the last flush that was asked for ends
		var phases []time.Duration
		for _, flushes := range run(3*every, false) {
			if len(flushes) < 2 || flushes[0] > every+2*step || flushes[1]-flushes[0] > every+2*step {
				t.Fatalf("a store that must flush every %v did so at %v", every, flushes)
			}
			phases = append(phases, flushes[1]%every)
		}
		slices.Sort(phases)
		quiet := phases[0] + every - phases[len(phases)-1]
		for i := range len(phases) - 1 {
			quiet = max(quiet, phases[i+1]-phases[i])
		}
		if every-quiet < every/5 {
			t.Errorf("all stores flush within %v of each other, at %v", every-quiet, phases)
		}
	})
}
