package db

import (
	"bytes"
	"holdout/internal/logpos"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/engine"
	"holdout/internal/lab/storetest"
	"holdout/internal/wire"
)

// peakWindow holds two seconds of the peak's transfers, or fewer, and one client key.
func peakWindow(t testing.TB, entries int) *DB {
	d, err := openOnly(t, vfs.NewMem())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { d.Close(false) })
	d.buffer.mu.Lock()
	d.buffer.maxBytes, d.buffer.keep = 1<<30, time.Hour
	d.buffer.mu.Unlock()
	for i := range entries {
		e := &wire.Applied{Position: logpos.Position{Term: 1, Index: logpos.Index(i + 1)}}
		for n := range 450 {
			e.Effects = append(e.Effects, engine.Effect{Key: storetest.Key(engine.NamespaceAccount, 450*i+n), Value: make([]byte, 20)})
		}
		e.Effects[0].Key = storetest.Universe[0]
		if err := d.Apply(t.Context(), e); err != nil {
			t.Fatal(err)
		}
	}
	return d
}

// A scan may run through every partition. Going through the whole window for each took seconds at peak.
func TestAScanLooksAtNoVersionOfAnAccount(t *testing.T) {
	v, err := peakWindow(t, 4).View(Latest)
	if err != nil {
		t.Fatal(err)
	}
	defer v.Close()
	seg := v.snapshots()[0]
	seg.versions, v.segments = slices.Clone(seg.versions), []*Segment{&seg}
	for i := range seg.versions {
		if version := &seg.versions[i]; !isClientKey(KeyOfPath(seg.path(version))) {
			version.offset = -1 // whoever looks at it panics
		}
	}
	var answer wire.Fetched
	if err := v.scan(&wire.Fetch{Scan: &wire.Scan{Limit: 10}}, &answer); err != nil || len(answer.Keys) != 1 || answer.Next != 0 {
		t.Fatalf("%+v, %v", answer, err)
	}
}

func BenchmarkScanPastAPeakWindow(b *testing.B) {
	d := peakWindow(b, 2000)
	for b.Loop() {
		if _, err := d.Read(&wire.Fetch{Scan: &wire.Scan{Limit: 10}}, storetest.GoOn); err != nil {
			b.Fatal(err)
		}
	}
}

func BenchmarkLayerAdd(b *testing.B) {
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
		if r, found := seg.find(AppendPath(nil, key, hash), hash, 2); found != (i < 3) || found && !bytes.Equal(r.Value, key) {
			t.Errorf("%q has %q", key, r.Value)
		}
	}
}
