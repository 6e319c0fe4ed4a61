package db

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/lab/known"
	"holdout/internal/lab/storetest"
)

// The write-back table spares Pebble all but the last write to each account. A store that is copying loses most of that saving.
func TestACopyDoesNotMakeTheLogsWritesCostMore(t *testing.T) {
	d, err := openOnly(t, vfs.NewMem())
	must(t, err)
	defer d.Close(false)
	d.Whitebox().StopWriter()
	d.Amend(func(parts *PartitionState) {
		parts.Held = parts.Held.Without(Only(0))
		parts.BeginArrival(Only(0), Genesis)
	})
	h := storetest.NewHistory()
	h.Churn(20)
	forced := 0
	for i, e := range h.All()[1:] {
		d.Whitebox().AddToBuffer(time.Duration(i)*time.Hour, &e)
		must(t, d.Whitebox().WriteOldest())
		before := d.unwritten.records
		must(t, d.Ingest(0, d.Partitions().Incarnation[0], Chunk{}, ArrivalProgress{}, false))
		if d.unwritten.records != before {
			forced++
		}
	}
	var seen error
	if forced > 1 {
		seen = fmt.Errorf("%d chunks that needed no seal each forced a write-back", forced)
	}
	known.Bug(t, "return-at-the-peak", "forced a write-back", seen)
}
