package mvcc

import (
	"bytes"
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/expanded"
	"holdout/internal/lab/storetest"
	"holdout/internal/logpos"
	"holdout/internal/store/keyspace"
	"holdout/internal/wire"
)

// A scan may run through every partition. Going through the whole buffer for each took seconds at the peak.
func TestAScanLooksAtNoVersionOfAnAccount(t *testing.T) {
	e := &wire.Applied{Position: logpos.Position{Term: 1, Index: 1}, Effects: []engine.Effect{{Key: storetest.Universe[0]}}}
	for n := range 2000 {
		e.Effects = append(e.Effects, engine.Effect{Key: storetest.Key(engine.NamespaceAccount, n)})
	}
	var records expanded.Records
	if err := records.Unfold(e, cluster.AllPartitions(), cluster.KnownSecret); err != nil {
		t.Fatal(err)
	}
	buf := New(Options{Secret: cluster.KnownSecret, MaxBytes: 1 << 30, Keep: time.Hour})
	buf.Add(0, &records, cluster.AllPartitions())
	for i := range buf.open.versions[1:] {
		buf.open.versions[1+i].offset = -1 // whoever looks at it panics
	}
	var s Snapshot
	if err := buf.Snapshot(&s, Latest, storetest.GoOn); err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	found := 0
	for p := range cluster.AllPartitions().All() {
		found += len(s.Changes(keyspace.ClientSpan(p)))
	}
	if found != 1 {
		t.Fatalf("it finds %d client keys", found)
	}
}

func BenchmarkSegmentAdd(b *testing.B) {
	seg, value := &Segment{}, make([]byte, 20)
	for i := 0; b.Loop(); i++ {
		if i%100_000 == 0 {
			seg = newSegment(0, seg.size())
		}
		seg.add(engine.Effect{Key: storetest.Universe[1], Value: value}, uint64(i)*0x9e3779b97f4a7c15)
	}
}

func TestKeysThatShareAHashAreKeptApart(t *testing.T) {
	const hash = 7
	seg := newSegment(0, segmentSize{})
	seg.states = []AppliedState{{Position: logpos.Position{Index: 2}}}
	for _, key := range storetest.Universe[:3] {
		seg.add(engine.Effect{Key: key, Value: key}, hash)
	}
	for i, key := range storetest.Universe[:4] {
		if r, found := seg.find(keyspace.AppendPath(nil, key, hash), hash, 2); found != (i < 3) || found && !bytes.Equal(r.Value, key) {
			t.Errorf("%q has %q", key, r.Value)
		}
	}
}
