package accountfiles

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"holdout/internal/cluster"
	"holdout/internal/store/dataset"
)

// tiny reaches every kind of merge with a few hundred records.
var tiny = Kind{"accounts.sorted", policy{changesPerImage: 2, maxRuns: 4, blockBytes: 48, fileBytes: 8 << 10}}

var partitions = []cluster.Partition{0, 1, 77, 255}

var freely = Work{Room: func() int64 { return math.MaxInt64 }, Step: func(int) error { return nil }}

// records are never changed once a model has been copied.
type records map[string][]byte

// A model is what Pebble and the files have together, and what of that is in Pebble.
type model struct{ all, pebble [cluster.Partitions]records }

// A commit is what one of Pebble's batches leaves.
type commit struct {
	manifest []byte
	model
}

type rig struct {
	testing.TB
	*Files
	model
	random  *rand.Rand
	disk    *vfs.MemFS
	onWrite func(errorfs.Op) error // is called before each change of the disk
	commits []commit               // from the durable one on. A crash may leave any of them
}

// newRig begins with some records in Pebble for each partition but the first.
func newRig(t testing.TB, seed uint64, inPebble int) *rig {
	r := &rig{TB: t, random: rand.New(rand.NewPCG(seed, 0)), disk: vfs.NewCrashableMem()}
	for _, p := range partitions[1:] {
		r.pebble[p] = records{}
		for range inPebble {
			r.pebble[p][r.key()] = r.value()
		}
	}
	r.all = r.pebble
	r.commits = []commit{{nil, r.model}}
	r.open()
	if inPebble == 0 {
		r.MarkConverted(cluster.AllPartitions())
	}
	t.Cleanup(func() { r.Close() })
	return r
}

func (r *rig) must(err error) {
	if r.Helper(); err != nil {
		r.Fatal(err)
	}
}

func (r *rig) open() {
	disk := errorfs.Wrap(r.disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if r.onWrite == nil || op.Kind.ReadOrWrite() == errorfs.OpIsRead {
			return nil
		}
		return r.onWrite(op)
	}))
	var err error
	r.Files, err = tiny.Open(dataset.Options{Files: disk, MemoryBytes: 600}, r.commits[0].manifest)
	r.must(err)
}

// restart cuts the power, and goes on from one of the commits that Pebble may have kept.
func (r *rig) restart() {
	survivor := r.crashed()
	r.Close()
	kept := r.commits[r.random.IntN(len(r.commits))]
	r.disk, r.model, r.commits = survivor, kept.model, []commit{kept}
	r.open()
}

func (r *rig) crashed() *vfs.MemFS {
	return r.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * r.random.IntN(3), RNG: r.random})
}

// key gives keys that are empty, prefixes of each other, or share or differ in more than an entry's first byte can say.
func (r *rig) key() string {
	prefix := []string{"", "a", "customer-", strings.Repeat("long", 40)}[r.random.IntN(4)]
	n := r.random.IntN(40)
	return prefix + []string{fmt.Sprint(n), strings.Repeat("\x00", n/2), fmt.Sprint(n, strings.Repeat("\xff", n))}[n%3]
}

func (r *rig) value() []byte {
	size := r.random.IntN(24)
	if r.random.IntN(200) == 0 {
		size = r.random.IntN(10 << 10)
	}
	value := make([]byte, size)
	for i := range value {
		value[i] = byte(r.random.Uint32())
	}
	return value
}

// write commits a batch of random changes, a fifth of which are deletions.
func (r *rig) write(count int, to ...cluster.Partition) {
	b := r.NewBatch(Epoch{})
	for _, p := range to {
		changes := records{}
		for range count {
			if key := r.key(); r.random.IntN(5) == 0 {
				changes[key] = nil
			} else {
				changes[key] = r.value()
			}
		}
		r.put(b, p, changes)
	}
	r.must(b.Commit())
}

func (r *rig) put(b *Batch, p cluster.Partition, changes records) {
	next := records{}
	maps.Copy(next, r.all[p])
	for _, key := range slices.Sorted(maps.Keys(changes)) {
		if b.Put(p, []byte(key), changes[key]); changes[key] == nil {
			delete(next, key)
		} else {
			next[key] = changes[key]
		}
	}
	r.all[p] = next
}

func (r *rig) drop(p cluster.Partition) {
	var set cluster.PartitionSet
	set.Add(p)
	r.Drop(set)
	r.all[p], r.pebble[p] = nil, nil
}

func (r *rig) seal() {
	manifest, err := r.Seal()
	r.must(err)
	r.commits = append(r.commits, commit{manifest, r.model})
}

// flush makes the commits up to one durable.
func (r *rig) flush(commit int) {
	r.commits = r.commits[commit:]
	r.must(r.Durable(r.commits[0].manifest))
}

func (r *rig) settle() {
	for merges, again := 0, true; again; merges++ {
		var err error
		if again, err = r.Merge(freely); err != nil || merges > 1000 {
			r.Fatalf("after %d merges: %v", merges, err)
		}
	}
	r.seal()
	r.flush(len(r.commits) - 1)
}

func (r *rig) source(p cluster.Partition, visit func(key, value []byte) error) error {
	from := r.pebble[p]
	for _, key := range slices.Sorted(maps.Keys(from)) {
		if err := visit([]byte(key), from[key]); err != nil {
			return err
		}
	}
	return nil
}

func (r *rig) convert(source Source) error {
	return r.Convert(freely, source, func(install func() cluster.PartitionSet) {
		for p := range install().All() {
			r.pebble[p] = nil
		}
		r.seal()
	})
}

// differs reads a partition as a store would, by a walk from a key on and by point reads, and says what is not as in the model.
func (m *model) differs(s *Snapshot, p cluster.Partition, from string, probes ...string) error {
	below := m.pebble[p]
	if s.Converted().Has(p) {
		below = nil
	}
	seen := records{}
	maps.Copy(seen, below)
	c, previous := s.Seek(p, []byte(from)), ""
	for first := true; c.Valid(); c.Next() {
		if key := string(c.Key()); key < from || !first && key <= previous {
			return fmt.Errorf("a walk of partition %d from %q gave %q after %q", p, from, key, previous)
		}
		first, previous = false, string(c.Key())
		seen[previous] = bytes.Clone(c.Value())
	}
	if c.Err() != nil {
		return c.Err()
	}
	same := func(a, b []byte) bool { return bytes.Equal(a, b) && (a == nil) == (b == nil) }
	for _, key := range slices.Concat(slices.Collect(maps.Keys(seen)), slices.Collect(maps.Keys(m.all[p]))) {
		if key >= from && !same(seen[key], m.all[p][key]) {
			return fmt.Errorf("a walk of partition %d has %.20q for %q, want %.20q", p, seen[key], key, m.all[p][key])
		}
	}
	for _, key := range probes {
		value, found, err := s.Get(p, []byte(key))
		if err != nil {
			return err
		} else if !found {
			value = below[key]
		}
		if !same(value, m.all[p][key]) {
			return fmt.Errorf("a read in partition %d has %.20q for %q, want %.20q", p, value, key, m.all[p][key])
		}
	}
	return nil
}

func (r *rig) keys(count int) (keys []string) {
	for range count {
		keys = append(keys, r.key())
	}
	return keys
}

func (r *rig) compare(s *Snapshot, m *model) {
	r.Helper()
	for _, p := range partitions {
		r.must(m.differs(s, p, ""))
		r.must(m.differs(s, p, r.key(), r.keys(12)...))
	}
}

func (r *rig) compareNow() {
	r.Helper()
	s := r.Snapshot()
	defer s.Close()
	r.compare(&s, &r.model)
}

func (r *rig) compareOn(disk vfs.FS, dir string, c commit) {
	r.Helper()
	r.must(tiny.CheckFiles(disk, dir, c.manifest))
	f, err := tiny.Open(dataset.Options{Files: disk, Dir: dir, MemoryBytes: 1 << 20}, c.manifest)
	r.must(err)
	defer f.Close()
	s := f.Snapshot()
	defer s.Close()
	r.compare(&s, &c.model)
}

func (r *rig) names() []string {
	names, err := r.disk.List("")
	r.must(err)
	slices.Sort(names)
	return slices.DeleteFunc(names, func(name string) bool { return !tiny.HoldsData(name) })
}
