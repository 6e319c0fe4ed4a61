package ids

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/cluster"
)

// tinyMemory gives the smallest table, so that a few thousand records make a run.
const tinyMemory = 256 << 10

func untilOf(value []byte) int64 {
	if len(value) < 8 {
		return 0
	}
	return int64(binary.BigEndian.Uint64(value))
}

// mostly has generations with and without a salt side by side, in every test.
func mostly() func() bool {
	asked := 0
	return func() bool { asked++; return asked%3 != 1 }
}

func options(t testing.TB, files vfs.FS, memory int64) Options {
	return Options{Secret: cluster.KnownSecret, Files: files, Dir: "/", MemoryBytes: memory, Until: untilOf, Failed: func(err error) { t.Error(err) }, salted: mostly()}
}

// twin is an archive written the obvious way. Keys are numbered.
type twin struct {
	values   map[int][]byte
	keys     int // none from this number on was ever written
	now      int64
	manifest []byte
}

func (w twin) clone() twin {
	w.values = maps.Clone(w.values)
	return w
}

func keyOf(n int) []byte {
	if n%1000 == 0 {
		return fmt.Appendf(nil, "%01024d", n)
	}
	if n%4 == 1 {
		return fmt.Appendf(nil, "ipay-%08x-0000-4000-8000-%012x", n, 7*n)
	}
	return fmt.Appendf(nil, "i%d", n)
}

func (w twin) live(n int) []byte {
	if untilOf(w.values[n]) > w.now {
		return w.values[n]
	}
	return nil
}

// batch makes up records for the next moment: new keys, repeats, and lapsed keys used again.
func (w *twin) batch(random *rand.Rand, size int, life int64) (records []Record) {
	w.now++
	for range size {
		n := w.keys
		if n > 0 && random.IntN(10) == 0 {
			n = random.IntN(n)
		}
		if w.keys = max(w.keys, n+1); w.live(n) == nil {
			until := w.now + life + random.Int64N(3)
			w.values[n] = binary.AppendUvarint(binary.BigEndian.AppendUint64(nil, uint64(until)), random.Uint64())
		}
		records = append(records, Record{Key: keyOf(n), Value: w.values[n]})
	}
	return records
}

// differences asks for each key up to some that were never written, and walks a partition.
func (w twin) differences(s *Snapshot, p cluster.Partition) error {
	queries, inPartition := make([]Query, w.keys+3000), map[string][]byte{}
	for n := range queries {
		key := keyOf(n)
		if queries[n] = (Query{Key: key, Hash: cluster.KnownSecret.Hash(key)}); cluster.PartitionOf(cluster.KnownSecret, key) == p && w.live(n) != nil {
			inPartition[string(key)] = w.live(n)
		}
	}
	walked := map[string][]byte{}
	err := s.Walk(p, func(key, value []byte) bool {
		if untilOf(value) > w.now {
			walked[string(key)] = bytes.Clone(value)
		}
		return true
	})
	if err != nil {
		return err
	}
	if err := s.Find(queries, w.now); err != nil {
		return err
	}
	for n, q := range queries {
		if !bytes.Equal(q.Value, w.live(n)) {
			return fmt.Errorf("%w: key %d at %d is %x, want %x", errWrong, n, w.now, q.Value, w.live(n))
		}
	}
	if !maps.EqualFunc(walked, inPartition, bytes.Equal) {
		return fmt.Errorf("%w: partition %d has %d records, want %d", errWrong, p, len(walked), len(inPartition))
	}
	return nil
}

var errWrong = errors.New("a wrong answer")

// pair is an archive and its twin.
type pair struct {
	*testing.T
	*Archive
	twin   twin
	random *rand.Rand
}

func newPair(t *testing.T, files vfs.FS, memory int64) *pair {
	return openPair(t, options(t, files, memory), twin{values: map[int][]byte{}})
}

func openPair(t *testing.T, o Options, w twin) *pair {
	t.Helper()
	a, err := Open(o, w.manifest)
	if err != nil {
		t.Fatal(err)
	}
	p := &pair{t, a, w.clone(), rand.New(rand.NewPCG(uint64(w.now), 1))}
	t.Cleanup(p.close)
	return p
}

func (p *pair) close() {
	if p.head() != nil {
		p.Close()
	}
}

func (p *pair) must(err error) {
	p.Helper()
	if err != nil {
		p.Fatal(err)
	}
}

// write appends a batch and seals it.
func (p *pair) write(size int, life int64) (err error) {
	records := p.twin.batch(p.random, size, life)
	if err = p.Append(records, p.twin.now); err == nil {
		p.twin.manifest, err = p.Seal()
	}
	return err
}

func (p *pair) fill(batches int, life int64) {
	for range batches {
		p.must(p.write(1000, life))
		p.must(p.Durable(p.twin.manifest))
	}
}

func (p *pair) differences() error {
	s := p.Snapshot()
	defer s.Close()
	return p.twin.differences(s, cluster.Partition(p.random.IntN(cluster.Partitions)))
}

// atRest reports whether nothing is left to do in the background.
func (a *Archive) atRest() bool {
	s, durable := a.head(), *a.durable.Load()
	names, _ := a.Files.List(a.Dir)
	names = slices.DeleteFunc(names, func(name string) bool { return name == tailName })
	_, merging := mergeable(s.runs, durable)
	_, _, refitting := a.misfit(s.runs)
	lapsed := len(s.generations) > 0 && s.generations[0].first < durable.first
	return !merging && !refitting && !lapsed && len(names) == len(s.files())
}

func (p *pair) awaitRest() {
	p.Helper()
	for deadline := time.Now().Add(30 * time.Second); !p.atRest(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			p.Fatalf("it never comes to rest: %+v", p.Stats())
		}
	}
}
