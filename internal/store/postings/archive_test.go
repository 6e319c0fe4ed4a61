package postings

import (
	"bytes"
	"fmt"
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/cluster"
	"holdout/internal/engine/schema"
	"holdout/internal/keyhash"
	"holdout/internal/lab/postinggen"
	"holdout/internal/posting/stored"
	"holdout/internal/store/damage"
	"holdout/internal/store/dataset"
	"holdout/internal/store/pagefile"
	"holdout/internal/wire"
)

const retention = 10 * time.Minute

// rig is an archive beside the history that it should hold.
type rig struct {
	*testing.T
	dataset.Archive
	files   *vfs.MemFS
	history *postinggen.History
	records []dataset.Record // all that the history has made
	taken   int              // how many of them the archive has; a view would have the rest in memory
}

func newRig(t *testing.T, seed, first uint64) *rig {
	r := &rig{T: t, files: vfs.NewCrashableMem(), history: postinggen.New(seed, keyhash.Secret{}, first, retention)}
	r.open(nil)
	t.Cleanup(func() { r.Close() })
	return r
}

func (r *rig) must(err error) {
	if r.Helper(); err != nil {
		r.Fatal(err)
	}
}

func (r *rig) open(manifest []byte) {
	var err error
	r.Archive, err = Blocks.Open(dataset.Options{Files: r.files}, manifest)
	r.must(err)
}

func (r *rig) grow(commands, legs int) {
	for _, e := range r.history.Effects(commands, legs) {
		if e.Key[0] == stored.BlockNamespace {
			r.records = append(r.records, dataset.Record{Key: e.Key, Value: e.Value})
		}
	}
}

func (r *rig) appendAll() {
	r.must(r.Append(r.records[r.taken:], r.history.Times))
	r.taken = len(r.records)
}

func (r *rig) seal() []byte {
	manifest, err := r.Seal()
	r.must(err)
	return manifest
}

// buffered overlaps the archive by a few records, as a view's does while a layer is being written.
func (r *rig) buffered(p cluster.Partition, low, high []byte, _ uint64) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for _, record := range slices.Backward(r.records[max(0, r.taken-3):]) {
			within := bytes.Compare(record.Key, low) >= 0 && bytes.Compare(record.Key, high) < 0
			if within && cluster.PartitionOf(keyhash.Secret{}, record.Key) == p && !yield(record.Key, record.Value) {
				return
			}
		}
	}
}

func (r *rig) same(what string, spans []wire.PostingSpan, backward bool, want []postinggen.Posting) {
	r.Helper()
	got, err := postinggen.Decode(spans, backward)
	if r.must(err); !slices.Equal(got, want) {
		r.Fatalf("%s gave %d postings %v..., want %d %v...", what, len(got), got[:min(2, len(got))], len(want), want[:min(2, len(want))])
	}
}

// compareReads asks questions of each kind, and answers them again from the history.
func (r *rig) compareReads(random *rand.Rand) {
	snapshot := r.Snapshot().(Snapshot)
	defer snapshot.Close()
	at := r.history.Times
	reader, kept, all := snapshot.Reader(r.buffered, at), r.history.Kept(at), r.history.All
	anyNumber := func() uint64 { return all[0].Number - 2 + random.Uint64N(uint64(len(all))+5) }
	keptWhere := func(wanted func(postinggen.Posting) bool) []postinggen.Posting {
		return slices.DeleteFunc(slices.Clone(kept), func(p postinggen.Posting) bool { return !wanted(p) })
	}

	number, limit, backward := anyNumber(), 1+random.IntN(1500), random.IntN(2) == 0
	want := keptWhere(func(p postinggen.Posting) bool {
		return stored.StripeStart(p.Number) == stored.StripeStart(number) && (p.Number == number || p.Number < number == backward)
	})
	if backward {
		slices.Reverse(want)
	}
	if want = want[:min(limit, len(want))]; len(want) > 0 && want[0].Number != number {
		want = nil
	}
	page, err := reader.Range(number, backward, limit)
	r.must(err)
	r.same(fmt.Sprint("Range ", number, backward, limit), page.Spans, backward, want)
	if !backward && len(want) > 0 && page.More != (len(want) < limit && want[len(want)-1].Number < at.Postings) {
		r.Fatalf("Range %d of %d says that more is %v", number, limit, page.More)
	}
	block, err := reader.Block(number)
	if r.must(err); (block != nil) != (len(want) > 0) {
		r.Fatalf("the block of %d has %d bytes, and %d postings begin there", number, len(block), len(want))
	}

	numbers := []uint64{number, number + 1, anyNumber(), anyNumber(), anyNumber()}
	slices.Sort(numbers)
	spans, err := reader.Pick(slices.Compact(numbers))
	r.must(err)
	r.same(fmt.Sprint("Pick ", numbers), spans, false, keptWhere(func(p postinggen.Posting) bool { return slices.Contains(numbers, p.Number) }))

	from, first := all[random.IntN(len(all))].Time+uint64(random.IntN(2)), uint64(0)
	if later := keptWhere(func(p postinggen.Posting) bool { return p.Time >= from }); len(later) > 0 {
		first = later[0].Number
	}
	if got, err := reader.Seek(from, cluster.AllPartitions()); err != nil || got != first {
		r.Fatalf("Seek %d gave %d, %v, want %d", from, got, err, first)
	}
}

// walk lists the records that have not lapsed.
func (r *rig) walk() (found []dataset.Record) {
	snapshot := r.Snapshot()
	defer snapshot.Close()
	for p := range cluster.AllPartitions().All() {
		r.must(snapshot.Walk(p, 0, snapshot.End(), func(_ uint64, key, value []byte) bool {
			found = append(found, dataset.Record{Key: bytes.Clone(key), Value: bytes.Clone(value)})
			return true
		}))
	}
	slices.SortFunc(found, func(a, b dataset.Record) int { return bytes.Compare(a.Key, b.Key) })
	return r.live(found)
}

func (r *rig) live(records []dataset.Record) []dataset.Record {
	return slices.DeleteFunc(slices.Clone(records), func(record dataset.Record) bool {
		return schema.Lapsed(record.Key, record.Value, &r.history.Times)
	})
}

func (r *rig) compareWalk() {
	r.Helper()
	got, want := r.walk(), r.live(r.records[:r.taken])
	if !slices.EqualFunc(got, want, func(a, b dataset.Record) bool { return bytes.Equal(a.Key, b.Key) && bytes.Equal(a.Value, b.Value) }) {
		r.Fatalf("a walk gives %d records, want %d", len(got), len(want))
	}
}

// copyAgain drops everything, and takes it back as a store does: the newest from the log, and between those all from a peer.
func (r *rig) copyAgain(random *rand.Rand) {
	r.Drop(cluster.AllPartitions())
	log, peer := r.records[random.IntN(len(r.records)+1):], r.records
	for len(log)+len(peer) > 0 {
		for _, source := range []*[]dataset.Record{&log, &peer} {
			n := min(len(*source), random.IntN(20))
			r.must(r.Append((*source)[:n], r.history.Times))
			*source = (*source)[n:]
		}
	}
	r.taken = len(r.records)
}

func TestTheArchiveAgreesWithANaiveTwinThroughCrashesAndCopies(t *testing.T) {
	seeds := uint64(12)
	if testing.Short() {
		seeds = 2
	}
	for seed := range seeds {
		random := rand.New(rand.NewPCG(seed, 2))
		r := newRig(t, seed, []uint64{1, stored.StripePostings - 3000, 256*stored.StripePostings - 800}[seed%3])
		type sealed struct {
			manifest []byte
			taken    int
		}
		possible := []sealed{{}} // the durable manifest, and all since
		for r.grow(1, 1); len(r.history.All) < 12_000; r.compareReads(random) {
			switch n := random.IntN(100); {
			case n < 40:
				r.grow(1+random.IntN(120), 3)
			case n < 41:
				r.grow(1, 5000)
			case n < 50:
				r.history.Pass(time.Duration(random.Int64N(int64(retention / 4))))
			case n < 70:
				r.appendAll()
			case n < 75:
				r.compact()
			case n < 85:
				possible = append(possible, sealed{r.seal(), r.taken})
			case n < 92:
				possible = possible[random.IntN(len(possible)):]
				r.must(r.Durable(possible[0].manifest))
			case n < 95:
				r.copyAgain(random)
				r.compareWalk()
			default:
				possible = possible[random.IntN(len(possible)):][:1]
				r.files = r.files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: random.IntN(101), RNG: random})
				r.Close()
				r.open(possible[0].manifest)
				r.taken = possible[0].taken
				r.compareWalk()
				r.must(r.Verify(func(string) bool { return true }, func(int) bool { return true }))
			}
		}
	}
}

func (r *rig) compact() {
	for r.NeedsCompaction(func() int64 { return math.MaxInt64 }) {
		records, _, done, err := r.Compact()
		r.must(err)
		r.must(r.Append(records, r.history.Times))
		done()
	}
}

func TestATrickleOfPaymentsDoesNotKeepAPageForEach(t *testing.T) {
	const payments = 1000
	r := newRig(t, 1, 1)
	for range payments {
		r.grow(1, 1)
		r.history.Pass(retention / payments)
		r.appendAll()
		r.compact()
		r.must(r.Durable(r.seal()))
	}
	if r.compareWalk(); r.DiskBytes() > payments*pagefile.PageBytes/8 {
		t.Errorf("%d payments take %d bytes", payments, r.DiskBytes())
	}
}

func (r *rig) fileNames() []string {
	names, err := r.files.List("")
	r.must(err)
	return names
}

func TestLapsedPostingsLeaveTheDisk(t *testing.T) {
	r := newRig(t, 1, 1)
	var most int64
	for step := range 3 * 64 {
		r.grow(100, 1)
		r.history.Pass(retention / 64)
		r.appendAll()
		r.must(r.Durable(r.seal()))
		if step == 64 {
			most = r.DiskBytes() * 9 / 8
		} else if step > 64 && r.DiskBytes() > most {
			t.Fatalf("after %d steps the archive takes %d bytes, and after one retention it took under %d", step, r.DiskBytes(), most)
		}
	}
	r.history.Pass(2 * retention)
	r.appendAll()
	if r.must(r.Durable(r.seal())); len(r.fileNames()) > 0 || r.DiskBytes() > 0 {
		t.Errorf("all has lapsed, and %v are left", r.fileNames())
	}
}

// twoStripes leaves a closed archive with a full segment and an unfinished one, and gives the first.
func twoStripes(t *testing.T) (r *rig, manifest []byte, full *segment) {
	r = newRig(t, 1, stored.StripePostings-2000)
	r.grow(4000, 1)
	r.appendAll()
	return r, r.seal(), r.Archive.(*archive).Current()[0]
}

func (r *rig) spoil(name string, page int64) {
	f, err := r.files.OpenReadWrite(name, vfs.WriteCategoryUnspecified)
	r.must(err)
	_, err = f.WriteAt([]byte("rotten"), page*pagefile.PageBytes+7)
	r.must(err)
	r.must(f.Close())
}

func TestDamageIsReportedAndCostsOneStripe(t *testing.T) {
	r, manifest, full := twoStripes(t)
	r.spoil(full.Name, 3)
	if err := r.Verify(func(string) bool { return true }, func(int) bool { return true }); !damage.Is(err) {
		t.Errorf("Verify gave %v", err)
	}
	damaged, err := Blocks.Open(dataset.Options{Files: r.files, Damaged: true}, manifest)
	r.must(err)
	defer damaged.Close()
	snapshot := damaged.Snapshot().(Snapshot)
	defer snapshot.Close()
	if _, err := snapshot.Reader(r.buffered, r.history.Times).Range(full.first, false, 2000); !damage.Is(err) {
		t.Errorf("a read gave %v", err)
	}
	for _, record := range r.records {
		hash := cluster.KeyHash(keyhash.Secret{}, record.Key)
		read := false
		losses, err := snapshot.WalkPastDamage(cluster.PartitionOfHash(hash), func(key, _ []byte) bool {
			read = read || bytes.Equal(key, record.Key)
			return true
		})
		first, _ := stored.ParseBlockKey(record.Key)
		if r.must(err); losses.Unknown || losses.MayHave(hash) != (first < full.end) || !read && first >= full.end {
			t.Fatalf("block %d was read: %v; the losses are %v", first, read, losses)
		}
	}
}

func TestADamagedFooterLosesNothing(t *testing.T) {
	r, manifest, full := twoStripes(t)
	if full.Derived == 0 {
		t.Fatal("a segment that ends its stripe has no footer")
	}
	r.Close()
	r.spoil(full.Name, full.Pages)
	r.open(manifest)
	r.compareWalk()
}

func TestAFileOfAnotherDatabaseIsRefused(t *testing.T) {
	r, manifest, full := twoStripes(t)
	other, _, twin := twoStripes(t)
	r.must(Blocks.CheckFiles(r.files, "", manifest))
	r.must(vfs.CopyAcrossFS(other.files, twin.Name, r.files, full.Name))
	if err := Blocks.CheckFiles(r.files, "", manifest); !damage.Is(err) {
		t.Errorf("a file with the same postings from another store gave %v", err)
	}
	r.must(r.files.Remove(full.Name))
	if err := Blocks.CheckFiles(r.files, "", manifest); !damage.Is(err) {
		t.Errorf("a missing file gave %v", err)
	}
}

func TestAPageEndsAtItsSizeLimit(t *testing.T) {
	r := newRig(t, 1, 1)
	r.history.NamePadding = 1000
	r.history.Accounts = 1 << 20
	for len(r.history.All) < 4000 {
		r.grow(1, 4000)
	}
	r.appendAll()
	manifest := r.seal()
	r.Close()
	r.open(manifest) // so that the marks must be found among blocks of several megabytes
	snapshot := r.Snapshot().(Snapshot)
	defer snapshot.Close()
	for number, backward := range map[uint64]bool{1: false, r.history.Times.Postings: true} {
		page, err := snapshot.Reader(r.buffered, r.history.Times).Range(number, backward, math.MaxInt)
		r.must(err)
		size := 0
		for _, span := range page.Spans {
			size += len(span.Block)
		}
		got, err := postinggen.Decode(page.Spans, backward)
		if r.must(err); !page.More || got[0].Number != number || size < wire.MaxPageBytes || size > wire.MaxPageBytes+2*largeBlockBytes {
			t.Errorf("the page from %d begins at %d and has %d bytes; more is %v", number, got[0].Number, size, page.More)
		}
	}
}
