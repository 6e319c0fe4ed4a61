package statements

import (
	"bytes"
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/keyhash"
	"holdout/internal/lab/postinggen"
	"holdout/internal/posting/stored"
	"holdout/internal/store/damage"
	"holdout/internal/store/dataset"
	"holdout/internal/store/pagefile"
)

const (
	retention   = 48 * time.Hour
	memoryBytes = 6 * pagefile.PageBytes
)

// small has runs of a few thousand entries merged in the background, and no further.
var small = kind{"statements", sizes{busy: 1 << 8, largest: 8000}}

// rig is an archive beside a plain list of what it should hold.
type rig struct {
	*testing.T
	dataset.Archive
	files   *vfs.MemFS
	onWrite func(errorfs.Op) error // is called before each change of the disk, also by merges
	history *postinggen.History
	held    []stored.Entry // by the archive
	waiting []stored.Entry // a view would have these in memory

	unwritten atomic.Int64
}

func newRig(t *testing.T, seed uint64) *rig {
	r := &rig{T: t, files: vfs.NewCrashableMem(), history: postinggen.New(seed, keyhash.Secret{}, 1, retention)}
	r.history.Forget = true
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
	disk := errorfs.Wrap(r.files, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if r.onWrite == nil || op.Kind.ReadOrWrite() == errorfs.OpIsRead {
			return nil
		}
		return r.onWrite(op)
	}))
	r.Archive, err = small.Open(dataset.Options{Files: disk, MemoryBytes: memoryBytes, Unwritten: &r.unwritten, Failed: func(err error) { r.Error(err) }}, manifest)
	r.must(err)
}

func (r *rig) grow(commands int) {
	for _, effect := range r.history.Effects(commands, 2) {
		if e, ok := stored.ParseEntry(effect.Key, effect.Value); ok {
			r.waiting = append(r.waiting, e)
		}
	}
}

func (r *rig) append(entries []stored.Entry) {
	var records []dataset.Record
	for _, e := range entries {
		records = append(records, dataset.Record{Key: e.AppendKey(nil), Value: e.AppendValue(nil)})
	}
	r.must(r.Append(records, r.history.Times))
}

func (r *rig) appendWaiting() {
	r.append(r.waiting)
	r.held, r.waiting = append(slices.Clip(r.held), r.waiting...), nil
}

func (r *rig) seal() []byte {
	manifest, err := r.Seal()
	r.must(err)
	return manifest
}

// settle waits for the merges, and then lets the archive delete what they have replaced.
func (r *rig) settle() []byte {
	time.Sleep(time.Second)
	manifest := r.seal()
	r.must(r.Durable(manifest))
	return manifest
}

func (r *rig) buffered(_ cluster.Partition, low, high []byte, _ uint64) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for _, e := range slices.Backward(r.waiting) {
			if key := e.AppendKey(nil); bytes.Compare(key, low) >= 0 && bytes.Compare(key, high) < 0 && !yield(key, e.AppendValue(nil)) {
				return
			}
		}
	}
}

// live sorts the entries that have not lapsed and are wanted.
func (r *rig) live(entries []stored.Entry, wanted func(stored.Entry) bool) (found []stored.Entry) {
	for _, e := range entries {
		if engine.Uptime(e.Lapses()) > r.history.Times.PostingHorizon() && wanted(e) {
			found = append(found, e)
		}
	}
	slices.SortFunc(found, compare)
	return found
}

func everything(stored.Entry) bool { return true }

func accountHash(number int) uint64 {
	return keyhash.Secret{}.Hash(postinggen.AccountKey(postinggen.Account(number)))
}

func (r *rig) compareStatement(random *rand.Rand) {
	account, before, limit := accountHash(random.IntN(3)*random.IntN(20)), random.Uint64N(r.history.Times.Postings+2), 1+random.IntN(900)
	if random.IntN(2) == 0 {
		before, limit = math.MaxUint64, 1+limit/20
	}
	var want []uint64
	for _, e := range r.live(slices.Concat(r.held, r.waiting), func(e stored.Entry) bool { return e.Account == account && e.Number < before }) {
		want = append(want, e.Number)
	}
	snapshot := r.Snapshot().(Snapshot)
	defer snapshot.Close()
	got, err := snapshot.Before(r.buffered, r.history.Times, account, before, limit)
	if r.must(err); !slices.Equal(got, want[:min(limit, len(want))]) {
		r.Fatalf("%d before %d gave\n%v, want the first of\n%v", limit, before, got, want)
	}
	if len(want) > 0 { // From may give postings that have lapsed, so it is asked only about those after one that has not
		from := want[random.IntN(len(want))] + random.Uint64N(2)
		r.compareFrom(snapshot, account, from, 1)
		r.compareFrom(snapshot, account, from, limit)
	}
}

func (r *rig) compareFrom(snapshot Snapshot, account, from uint64, limit int) {
	var want []uint64
	for _, e := range slices.Backward(r.live(slices.Concat(r.held, r.waiting), func(e stored.Entry) bool { return e.Account == account && e.Number >= from })) {
		want = append(want, e.Number)
	}
	got, err := snapshot.From(r.buffered, r.history.Times, account, from, limit)
	if r.must(err); !slices.Equal(got, want[:min(limit, len(want))]) {
		r.Fatalf("%d from %d on gave\n%v, want the first of\n%v", limit, from, got, want)
	}
}

// walk takes a new snapshot every few entries, as a copy to a peer does. Of the account at which it goes on, it keeps only what it is given last.
func (r *rig) walk(partitions cluster.PartitionSet) (found []stored.Entry) {
	for p := range partitions.All() {
		for from, ended := uint64(0), false; !ended; {
			snapshot, first, taken := r.Snapshot(), from, 0
			ended = true
			r.must(snapshot.Walk(p, first, snapshot.End(), func(block uint64, key, value []byte) bool {
				if taken++; taken > 100 && block > from {
					from, ended = block, false
					return false
				}
				e, _ := stored.ParseEntry(key, value)
				from, found = block, append(found, e)
				return true
			}))
			snapshot.Close()
		}
	}
	return found
}

func (r *rig) compareWalk() {
	r.Helper()
	if got, want := r.live(r.walk(cluster.AllPartitions()), everything), r.live(r.held, everything); !slices.Equal(got, want) {
		r.Fatalf("a walk gives %d entries, want %d", len(got), len(want))
	}
}

func TestTheIndexAgreesWithANaiveTwinThroughCrashesAndCopies(t *testing.T) {
	seeds := uint64(4)
	if testing.Short() {
		seeds = 1
	}
	for seed := range seeds {
		synctest.Test(t, func(t *testing.T) { compareWithTwin(newRig(t, seed), rand.New(rand.NewPCG(seed, 2))) })
	}
}

func compareWithTwin(r *rig, random *rand.Rand) {
	type sealed struct {
		manifest []byte
		held     []stored.Entry
	}
	possible := []sealed{{}} // the durable manifest, and all since
	for range 400 {
		switch n := random.IntN(100); {
		case n < 55:
			if r.grow(1 + random.IntN(1+random.IntN(60))); random.IntN(4) > 0 {
				r.appendWaiting()
			}
		case n < 62:
			r.history.Pass(time.Duration(random.Int64N(int64(retention / 8))))
		case n < 80:
			possible = append(possible, sealed{r.seal(), r.held})
		case n < 92:
			possible = possible[random.IntN(len(possible)):]
			r.must(r.Durable(possible[0].manifest))
		case n < 96: // some partitions go, and only half of them come back, with repeats
			gone := cluster.PartitionSet{random.Uint64(), random.Uint64()}
			isGone := func(e stored.Entry) bool { return gone.Has(cluster.PartitionOfHash(e.Account)) }
			back := r.live(r.held, func(e stored.Entry) bool { return isGone(e) && e.Account>>62 == 0 })
			r.Drop(gone)
			r.held = append(slices.DeleteFunc(slices.Clone(r.held), isGone), back...)
			for piece := range slices.Chunk(slices.Concat(back[len(back)/2:], back), 200) {
				r.append(piece)
			}
		case n < 98:
			r.compareWalk()
		default:
			possible = possible[random.IntN(len(possible)):][:1]
			crashed := r.files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: random.IntN(101), RNG: random})
			r.Close()
			r.files, r.held = crashed, possible[0].held
			r.open(possible[0].manifest)
			r.compareWalk()
			r.must(r.Verify(func(string) bool { return true }, func(int) bool { return true }))
		}
		r.compareStatement(random)
	}
}

func (r *rig) count() (entries uint64, all runs) {
	all = r.Archive.(*archive).Current()
	for _, run := range all {
		entries += run.count
	}
	return entries, all
}

func TestRunsStayFewAndWasteLeavesTheDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 1)
		r.history.Accounts = 5000
		for range 3 * 200 {
			r.grow(20)
			r.history.Pass(retention / 200)
			r.appendWaiting()
			r.settle()
		}
		live := len(r.live(r.held, everything))
		if entries, all := r.count(); len(all) > 24 || entries > uint64(live)*3/2 {
			t.Errorf("%d runs have %d entries, of which %d count", len(all), entries, live)
		}
		r.Drop(cluster.PartitionSet{math.MaxUint64, math.MaxUint64, math.MaxUint64})
		r.settle()
		if entries, _ := r.count(); entries > uint64(live)*3/4 {
			t.Errorf("with three quarters of the partitions dropped, %d entries of %d are left", entries, live)
		}
		r.history.Pass(2 * retention)
		r.appendWaiting()
		if r.settle(); r.DiskBytes() > 0 {
			t.Errorf("all has lapsed, and %d bytes are left", r.DiskBytes())
		}
	})
}

func (r *rig) spoil(run *run, page int64) {
	f, err := r.files.OpenReadWrite(run.Name, vfs.WriteCategoryUnspecified)
	r.must(err)
	_, err = f.WriteAt([]byte("rotten"), (run.First+page)*pagefile.PageBytes+7)
	r.must(err)
	r.must(f.Close())
}

// oneRun leaves an archive with a run of several pages.
func oneRun(t *testing.T) (r *rig, manifest []byte, only *run) {
	r = newRig(t, 1)
	r.history.Accounts = 5000
	r.grow(1500)
	r.appendWaiting()
	manifest = r.seal()
	_, all := r.count()
	return r, manifest, all[0]
}

func TestDamagedFencesLoseNothing(t *testing.T) {
	r, manifest, run := oneRun(t)
	r.Close()
	r.spoil(run, run.Pages)
	r.open(manifest)
	r.compareWalk()
}

func TestADamagedCopyNamesWhatItHasLost(t *testing.T) {
	r, manifest, run := oneRun(t)
	r.spoil(run, 2)
	if err := r.Verify(func(string) bool { return true }, func(int) bool { return true }); !damage.Is(err) {
		t.Errorf("Verify gave %v", err)
	}
	damaged, err := small.Open(dataset.Options{Files: r.files, Damaged: true}, manifest)
	r.must(err)
	defer damaged.Close()
	snapshot := damaged.Snapshot()
	defer snapshot.Close()
	var losses [cluster.Partitions]dataset.Losses
	read := map[string]bool{}
	for p := range cluster.AllPartitions().All() {
		losses[p], err = snapshot.WalkPastDamage(p, func(key, _ []byte) bool { read[string(key)] = true; return true })
		r.must(err)
	}
	named := 0
	for _, e := range r.held {
		key := e.AppendKey(nil)
		hash := cluster.KeyHash(keyhash.Secret{}, key)
		if losses[cluster.PartitionOfHash(hash)].MayHave(hash) {
			named++
		} else if !read[string(key)] {
			t.Fatalf("%v is neither read nor named as lost", e)
		}
	}
	if len(read) == len(r.held) || named > len(r.held)/2 {
		t.Errorf("one bad page of %d: %d of %d entries were read, and %d named as lost", run.Pages, len(read), len(r.held), named)
	}
}
