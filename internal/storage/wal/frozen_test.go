package wal

import (
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/logpos"
)

func TestFrozenEntriesOutlastAResetButNotATrim(t *testing.T) {
	l := mustOpen(t, small(vfs.NewMem()))
	appendApplied := func(from, through logpos.Index) {
		for i := from; i <= through; i++ {
			w := single(i, 1000)
			if w.State.Commit, w.State.Applied = i-1, i-1; i == from && i > 1 {
				w.Reset = logpos.Position{Term: 1, Index: i - 1}
			}
			mustAppend(t, l, w)
		}
	}
	appendApplied(1, 30)
	frozen := l.Frozen()
	appendApplied(100, 130)
	if got, err := frozen.Entries(1, frozen.Last().Index+1, math.MaxUint64); err != nil || len(got) != 29 || !sameEntry(got[28], entry(1, 29, 1000)) {
		t.Fatalf("after a reset it has %d entries, and the error %v", len(got), err)
	}
	if n := l.BytesSinceReset(); n == 0 || n > l.Bytes()*2/3 {
		t.Errorf("%d of %d bytes follow the reset", n, l.Bytes())
	}
	l.Trim(125)
	if err := l.Close(); err != nil { // which waits for the trim
		t.Fatal(err)
	}
	if got, err := frozen.Entries(1, 2, 1); err == nil {
		t.Errorf("after a trim it reads %v", got)
	}
}
