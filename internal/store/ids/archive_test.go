package ids

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/cluster"
)

const forever = 1 << 40

func TestMemoryAndRunsStayFewAsRecordsPileUp(t *testing.T) {
	t.Parallel()
	const memory = 128 << 10 // whole filters would take three times as much
	p := newPair(t, vfs.NewMem(), memory)
	for range 200 {
		if p.fill(1, forever); p.Stats().MemoryBytes > memory {
			t.Fatalf("%+v", p.Stats())
		}
	}
	p.awaitRest()
	runs := p.head().runs
	if len(runs) > 3*(fanIn-1) || runs[0].tier != 2 || runs[0].filter.memory == nil {
		t.Fatalf("%+v; the first run is of tier %d, with a filter of %d bytes", p.Stats(), runs[0].tier, runs[0].filter.bytes())
	}
	p.must(p.differences())
}

func TestWithoutRoomForFiltersTheAnswersAreTheSame(t *testing.T) {
	t.Parallel()
	p := newPair(t, vfs.NewMem(), 0)
	p.fill(20, forever)
	p.must(p.differences())
}

func TestLapsedRecordsLeaveTheDisk(t *testing.T) {
	t.Parallel()
	const life = 32
	p := newPair(t, vfs.NewMem(), tinyMemory)
	p.fill(life, life)
	p.awaitRest()
	full := p.Stats().DiskBytes
	for range 4 {
		p.fill(life, life)
		p.awaitRest()
		if p.must(p.differences()); p.Stats().DiskBytes > full*3/2 {
			t.Fatalf("one life's records took %d bytes, and now: %+v", full, p.Stats())
		}
	}

	for range life + 3 {
		p.must(p.write(0, 0))
	}
	if p.awaitRest(); p.Stats().Generations == 0 {
		t.Fatal("the files went while a crash could still need them")
	}
	p.must(p.Durable(p.twin.manifest))
	if p.awaitRest(); p.Stats().DiskBytes != 0 {
		t.Fatalf("%+v", p.Stats())
	}
	p.fill(3, life)
	p.must(p.differences())
	p.close()
	p.must(openPair(t, p.Options, p.twin).differences())
}

func TestASnapshotOutlastsSpillsMergesAndDeletions(t *testing.T) {
	t.Parallel()
	o := options(t, vfs.Default, tinyMemory)
	o.Dir = t.TempDir()
	p := openPair(t, o, twin{values: map[int][]byte{}})
	var readers sync.WaitGroup
	var done atomic.Bool
	for i := range 3 {
		p.fill(7, 30)
		s, then := p.Snapshot(), p.twin.clone()
		readers.Go(func() {
			defer s.Close()
			for last := false; !last; {
				last = done.Load()
				if err := then.differences(s, cluster.Partition(i)); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	p.fill(60, 30)
	p.awaitRest()
	done.Store(true)
	readers.Wait()
}

func TestOneKeyManyTimesOverflowsItsPage(t *testing.T) {
	t.Parallel()
	p := newPair(t, vfs.NewMem(), tinyMemory)
	p.fill(2, forever)
	for n := range 20 {
		same := Record{Key: keyOf(n + 1), Value: p.twin.values[n+1]}
		records := make([]Record, 1000)
		for i := range records {
			records[i] = same
		}
		p.must(p.Append(records, p.twin.now))
		p.fill(1, forever)
	}
	p.awaitRest()
	s := p.Snapshot()
	defer s.Close()
	for partition := range cluster.Partition(8) {
		p.must(p.twin.differences(s, cluster.PartitionOf(cluster.KnownSecret, keyOf(int(partition)+1))))
	}
}

func TestKeysWithOneFingerprintAreToldApart(t *testing.T) {
	t.Parallel()
	first, second := []byte("id-780422"), []byte("id-2128959")
	if fingerprintOf(cluster.KnownSecret.Hash(first)) != fingerprintOf(cluster.KnownSecret.Hash(second)) {
		t.Fatal("the keys no longer collide")
	}
	p := newPair(t, vfs.NewMem(), tinyMemory)
	value := func(key []byte) []byte { return append(binary.BigEndian.AppendUint64(nil, forever), key...) }
	expect := func(key, want []byte) {
		s, q := p.Snapshot(), []Query{{Key: key, Hash: cluster.KnownSecret.Hash(key)}}
		defer s.Close()
		if p.must(s.Find(q, 0)); !bytes.Equal(q[0].Value, want) {
			t.Fatalf("%s has %q, want %q", key, q[0].Value, want)
		}
	}
	var wantSecond []byte
	for _, key := range [][]byte{first, second} {
		p.must(p.Append([]Record{{Key: key, Value: value(key)}}, 0))
		for range 3 { // in the table, in a run, and in a merged run
			expect(first, value(first))
			expect(second, wantSecond)
			p.fill(10, forever)
		}
		wantSecond = value(second)
	}
}

func TestAFullFilterStopsNearlyAll(t *testing.T) {
	t.Parallel()
	p := newPair(t, vfs.NewMem(), 16<<20)
	p.fill(40, forever)
	r, passed := p.head().runs[0], 0
	for n := range 100_000 {
		hash := cluster.KnownSecret.Hash(fmt.Append(nil, "absent", n))
		if mask := bloomMask(hash, r.filter.bits); r.filter.word(r.rank(hash))&mask == mask {
			passed++
		}
	}
	if passed > 600 {
		t.Fatalf("%d of 100,000 absent keys passed", passed)
	}
}

func TestARecordThatCannotFitIsRefused(t *testing.T) {
	t.Parallel()
	p := newPair(t, vfs.NewMem(), tinyMemory)
	value := binary.BigEndian.AppendUint64(nil, forever)
	key := bytes.Repeat([]byte{1}, maxRecordBytes-len(value))
	p.must(p.Append([]Record{{Key: key, Value: value}}, 0))
	if p.Append([]Record{{Key: append(key, 1), Value: value}}, 0) == nil || p.Append([]Record{{Value: value}}, 0) == nil {
		t.Fatal("it was taken")
	}
}
