package mvcc

import (
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/expanded"
)

// writeAt adds an entry with one write of so many bytes.
func writeAt(buf *Buffer, now time.Duration, bytes int) {
	key := []byte{engine.NamespaceAccount, 'a'}
	var records expanded.Records
	records.Effects, records.Hashes = []engine.Effect{{Key: key, Value: make([]byte, bytes)}}, []uint64{cluster.KeyHash(cluster.KnownSecret, key)}
	records.Position.Index, records.Time, records.Writes = buf.applied.Index+1, engine.Time(time.Hour+now), buf.applied.Writes+1
	buf.Add(now, &records, cluster.AllPartitions())
}

func TestASegmentWaitsForItsTrailOnlyIfANeighbourLacksIt(t *testing.T) {
	const keep, trail = 2 * time.Second, time.Second
	buf := New(Options{Secret: cluster.KnownSecret, MaxBytes: 1 << 30, Keep: keep})
	for _, at := range []time.Duration{0, keep / 16, keep / 8} {
		writeAt(buf, at, 10)
	}
	if buf.SetCommon(1); buf.Seal(keep/8, trail, false) != nil {
		t.Error("an entry that a neighbour lacks was sealed before its time")
	}
	if buf.SetCommon(2); buf.Seal(keep/8, trail, false) == nil || !buf.KeepAt(2) {
		t.Error("the entries that all neighbours have were not sealed, or others with them")
	}
}

func TestTheOldestSegmentIsOverdueOnceItIsOldOrInTheWay(t *testing.T) {
	const keep, step = 2 * time.Second, time.Millisecond
	for name, test := range map[string]struct {
		maxBytes int64
		due      time.Duration
	}{"old": {1 << 30, keep}, "in the way": {1 << 20, 600 * time.Millisecond}} {
		buf := New(Options{Secret: cluster.KnownSecret, MaxBytes: test.maxBytes, Keep: keep})
		now := time.Duration(0)
		for ; now == 0 || buf.Backlog(now, 0).Overdue <= 0; now += step {
			writeAt(buf, now, 900)
		}
		b := buf.Backlog(now, 0)
		if (now-test.due).Abs() > 150*time.Millisecond || b.Room <= 0 || b.BytesPerWrite < 900 || b.BytesPerWrite > 1200 {
			t.Errorf("%s: after %v, the backlog is %+v", name, now, b)
		}
		if logged := buf.Backlog(now, buf.applied.Index); b.UnloggedBytes < 900*int64(buf.applied.Index) || logged.UnloggedBytes > 0 {
			t.Errorf("%s: %d bytes are unlogged, and %d once all are logged", name, b.UnloggedBytes, logged.UnloggedBytes)
		}
	}
}
