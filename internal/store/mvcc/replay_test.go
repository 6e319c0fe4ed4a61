package mvcc

import (
	"fmt"
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/expanded"
	"holdout/internal/logpos"
)

// replay adds entries to a new buffer whose redo log has them in runs of ten, and gives how many bytes of data were copied to make room.
func replay(maxBytes int64, entries, effectsPerEntry int) (buf *Buffer, copied int) {
	buf = New(Options{Secret: cluster.KnownSecret, MaxBytes: maxBytes, Keep: time.Hour})
	var ends []logpos.Position
	for end := 10; end <= entries; end += 10 {
		ends = append(ends, logpos.Position{Index: logpos.Index(end)})
	}
	buf.EndSegmentsAt(ends)
	var records expanded.Records
	for i := range effectsPerEntry {
		key := fmt.Appendf(nil, "%cccount-%d", engine.NamespaceAccount, i)
		records.Effects, records.Hashes = append(records.Effects, engine.Effect{Key: key, Value: make([]byte, 60)}), append(records.Hashes, cluster.KeyHash(cluster.KnownSecret, key))
	}
	for range entries {
		open, room := buf.open, 0
		if open != nil {
			room = cap(open.data)
		}
		records.Position.Index++
		if buf.Add(0, &records, cluster.AllPartitions()); buf.open == open && cap(open.data) != room {
			copied += room
		}
	}
	return buf, copied
}

func TestTheSegmentsOfAReplayEndWithItsRunsAndSeldomGrow(t *testing.T) {
	buf, copied := replay(64<<20, 2000, 100)
	data := 0
	for _, seg := range buf.segments {
		if data += len(seg.data); seg.Last().Index%10 != 0 {
			t.Errorf("a segment ends at %d, within a run", seg.Last().Index)
		}
	}
	if copied > data/10 || len(buf.segments) > segmentsPerBuffer {
		t.Errorf("%d bytes are in %d segments, and %d were copied", data, len(buf.segments), copied)
	}
}

func TestEntriesThatComeLateAreSealedAtOnce(t *testing.T) {
	const keep, trail = 2 * time.Second, time.Second
	for outage, sealed := range map[time.Duration]bool{trail: false, keep: true} {
		buf := New(Options{Secret: cluster.KnownSecret, MaxBytes: 1 << 30, Keep: keep})
		var records expanded.Records
		for _, at := range []time.Duration{time.Hour, time.Hour + outage} {
			records.Position.Index, records.Time = records.Position.Index+1, engine.Time(at)
			buf.Add(0, &records, cluster.AllPartitions())
		}
		if got := buf.Seal(0, trail, false) != nil; got != sealed {
			t.Errorf("two entries %v apart have just come, and sealed is %v", outage, got)
		}
	}
}

// BenchmarkReplay adds about as much as a million payments bring one of two stores.
func BenchmarkReplay(b *testing.B) {
	for b.Loop() {
		replay(512<<20, 3000, 600)
	}
}
