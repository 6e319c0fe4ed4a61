package ids

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/cluster"
	"holdout/internal/lab/known"
)

// namesakes is a closed archive, and the files of another, which have the same names and other ids.
// The other is another store's, or else what a crash took back from this one.
func namesakes(t *testing.T, salted, takenBack bool) (*pair, vfs.FS) {
	o := options(t, vfs.NewCrashableMem(), tinyMemory)
	o.salted = func() bool { return salted }
	write := func(firstKey int) *pair {
		p := openPair(t, o, twin{values: map[int][]byte{}, keys: firstKey, now: 1})
		var records []Record
		for ; len(records) < 5000; p.twin.keys++ {
			p.twin.values[p.twin.keys] = []byte{0, 0, 1, 0, 0, 0, 0, 0}
			records = append(records, Record{Key: keyOf(p.twin.keys), Value: p.twin.values[p.twin.keys]})
		}
		p.must(p.Append(records, 1))
		p.must(p.write(0, forever))
		p.close()
		return p
	}
	write(20_000)
	other := o.Files.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
	if !takenBack {
		o.Files = vfs.NewMem()
	}
	return write(10_000), other
}

func (p *pair) takeFrom(other vfs.FS, kinds string) {
	theirs, _ := other.List("/")
	ours, _ := p.Files.List("/")
	for _, kind := range strings.Fields(kinds) {
		i := slices.IndexFunc(ours, func(name string) bool { return strings.HasSuffix(name, kind) && slices.Contains(theirs, name) })
		if i < 0 {
			p.Fatalf("%q and %q have no %s in common", ours, theirs, kind)
		}
		replace(p.Files, ours[i], readAll(other, ours[i]))
	}
}

// reopened says what is amiss when the archive is opened and read.
func (p *pair) reopened() (err error) {
	if p.Archive, err = Open(p.Options, p.twin.manifest); err != nil {
		p.Archive = new(Archive)
		return err
	}
	return p.differences()
}

// forgotten reads it as a corrupt database, and finds an id that it neither has nor counts among its losses.
func (p *pair) forgotten(partition cluster.Partition) error {
	a, err := OpenDamaged(p.Options, p.twin.manifest)
	p.must(err)
	defer a.Close()
	s, read := a.Snapshot(), map[string]bool{}
	defer s.Close()
	losses, err := s.WalkPastDamage(partition, func(key, _ []byte) bool { read[string(key)] = true; return true })
	p.must(err)
	for n := range p.twin.values {
		if key := keyOf(n); cluster.PartitionOf(cluster.KnownSecret, key) == partition && !read[string(key)] && !losses.MayHave(cluster.KnownSecret.Hash(key)) {
			return fmt.Errorf("%w: the corrupt database says that it never had %s", errWrong, key)
		}
	}
	return nil
}

func TestAFileOfTheSameNameIsNotTakenForTheArchivesOwn(t *testing.T) {
	t.Parallel()
	for _, takenBack := range []bool{false, true} {
		for _, kinds := range []string{".records", ".index", ".records .hashes", ".records .index .hashes"} {
			t.Run(fmt.Sprint(kinds, ", taken back by a crash: ", takenBack), func(t *testing.T) {
				p, other := namesakes(t, true, takenBack)
				p.takeFrom(other, kinds)
				p.must(errors.Join(p.forgotten(7), p.forgotten(cluster.Partitions-1)))                    // in a run, and in the newest blocks
				if err := p.reopened(); errors.Is(err, errWrong) || (err == nil) != (kinds == ".index") { // which is made again
					t.Fatalf("reading it all: %v", err)
				}
			})
		}
	}
}

// A salt that was wrongly derived would give no wrong answer, but have all indexed again at each start.
func TestRunsOverGenerationsOfManySaltsOpenAgain(t *testing.T) {
	t.Parallel()
	p := newPair(t, vfs.NewMem(), tinyMemory)
	p.fill(40, 32)
	p.awaitRest()
	before := p.head().runs
	p.close()
	a, generations, live, err := newArchive(p.Options, p.twin.manifest)
	p.must(err)
	close(a.tended)
	defer a.Close()
	p.must(a.loadDamaged(generations, live))
	if after := a.head().runs; !slices.EqualFunc(before, after, func(x, y run) bool { return x.runShape == y.runShape }) {
		t.Fatalf("of %d runs, %d open", len(before), len(after))
	}
	for block, listed := a.head().table.first, a.head().readTail(); block < live.end; block++ {
		if listed[block] == nil {
			t.Fatalf("block %d is not listed", block)
		}
	}
}

func TestAnotherStoresIDsFromBeforeTheRaiseAreNotBelieved(t *testing.T) {
	t.Parallel()
	p, other := namesakes(t, false, false)
	p.salted = nil
	p.must(p.reopened())
	if p.RewriteUnsalted(func() int64 { return blockBytes }) {
		t.Fatal("it begins a rewrite that the disk has no room for")
	}
	for p.Wasteful() || p.RewriteUnsalted(func() int64 { return 1 << 30 }) {
		records, _, done, err := p.Compact()
		p.must(errors.Join(err, p.Append(records, p.twin.now)))
		done()
		p.seal()
	}
	p.awaitRest()
	p.must(p.differences())
	p.close()
	theirs, _ := other.List("/")
	for _, name := range theirs {
		replace(p.Files, name, readAll(other, name))
	}
	p.must(p.reopened())
}

func TestAnotherStoresIDsAreNotBelievedBeforeTheyAreRewritten(t *testing.T) {
	t.Parallel()
	p, other := namesakes(t, false, false)
	p.takeFrom(other, ".records")
	p.salted = nil
	err := p.reopened()
	if !errors.Is(err, errWrong) {
		err = nil
	}
	known.Limit(t, "wrong-file-put-back", errWrong.Error(), err)
}
