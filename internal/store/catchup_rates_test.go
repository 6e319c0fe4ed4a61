package store

import (
	"bytes"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/lab/simtest"
)

// Each sketch that is too small makes the source read its range once more, on cores that payments need.
func TestASourceReadsEachRangeOnceThoughOnlyTheFirstAccountsAreBusy(t *testing.T) {
	simtest.Run(t, testASourceReadsEachRangeOnceThoughOnlyTheFirstAccountsAreBusy)
}

func testASourceReadsEachRangeOnceThoughOnlyTheFirstAccountsAreBusy(t *testing.T) {
	const partitions, rangeRecords, ranges, busy = 128, 50, 6, 20
	a := newAbsence(t)
	a.tuning.CompareRecords = rangeRecords
	var wasted atomic.Int64
	a.meddle(0, func(data []byte) verdict {
		const notRefused, sketchTooSmall, verdictBytes = 0, 1, 21
		if len(data) <= verdictBytes && bytes.Contains(data, []byte{notRefused, sketchTooSmall, rangeRecords}) {
			wasted.Add(1)
		}
		return forward
	})
	var opened, paid []engine.Effect
	var count [cluster.Partitions]int
	for i := 0; len(opened) < partitions*ranges*rangeRecords; i++ {
		key := fmt.Appendf(nil, "%ccustomer-%07d", engine.NamespaceAccount, i)
		p := cluster.PartitionOf(cluster.KnownSecret, key)
		if p >= partitions || count[p] == ranges*rangeRecords {
			continue
		}
		opened = append(opened, engine.Effect{Key: key, Value: bytes.Repeat([]byte("o"), 100)})
		if count[p]++; count[p] <= busy {
			paid = append(paid, engine.Effect{Key: key, Value: bytes.Repeat([]byte("p"), 100)})
		}
	}
	for effects := range slices.Chunk(opened, len(paid)) {
		a.add(effects)
	}
	a.trade(20, 0)
	a.leave()
	a.add(paid)
	a.expectEqual(a.comeBack(a.disk))
	// The first partitions have nothing to go by, and sketches this small also fail by chance.
	if n := wasted.Load(); n == 0 || n >= partitions {
		t.Fatalf("%d sketches were too small, in %d partitions that have all changed alike", n, partitions)
	}
	t.Log(wasted.Load(), "sketches were too small")
}
