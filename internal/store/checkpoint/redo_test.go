package checkpoint

import (
	"bytes"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"holdout/internal/api/storeapi"
	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/expanded"
	"holdout/internal/format"
	"holdout/internal/lab/simdisk"
	"holdout/internal/lab/simtest"
	"holdout/internal/lab/storetest"
	"holdout/internal/logpos"
	"holdout/internal/store/db"
	"holdout/internal/store/storeconf"
	"holdout/internal/store/storedir"
	"holdout/internal/wire"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// payingStore is a database that a log feeds with real payments, and the naive twin of what it should hold.
type payingStore struct {
	*testing.T
	*storetest.History
	payments *storetest.Payments
	owned    cluster.PartitionSet
}

func newPayingStore(t *testing.T, seed uint64, stores int) *payingStore {
	s := &payingStore{T: t, History: storetest.NewHistory(), payments: storetest.NewPayments(seed)}
	for p := range cluster.AllPartitions().All() {
		if p.StoreNumber(stores) == 0 { // it keeps the first stripe, and unless it is alone, not the second
			s.owned.Add(p)
		}
	}
	return s
}

func (s *payingStore) environment(files vfs.FS) storeconf.Environment {
	tuning := storeconf.DefaultTuning
	tuning.KeepVersions, tuning.FlushEvery = 80*time.Millisecond, 200*time.Millisecond
	return storeconf.Environment{
		Secret: cluster.KnownSecret, Dir: storedir.Dir{Files: files, Root: "/"}, Budget: storeconf.DivideMemory(storeconf.MinMemoryBytes), Tuning: tuning,
		Clock: simtest.Clock(), Log: slog.New(slog.DiscardHandler), Stop: func(err error) { s.Error(err) },
	}
}

func (s *payingStore) open(files vfs.FS) *db.DB {
	d, err := OpenDB(s.environment(files), db.AppliedState{Position: s.All()[db.Genesis].Position}, db.HoldingAll(0, s.owned))
	must(s.T, err)
	return d
}

// pay applies an entry as a log sends it in a format.
func (s *payingStore) pay(d *db.DB, commands int, active format.Version) {
	data := s.payments.Next(commands)
	entry, err := expanded.Decode(data, cluster.KnownSecret)
	must(s.T, err)
	sent, err := entry.Cut(s.owned, active)
	must(s.T, err)
	sent.Position = logpos.Position{Term: s.Term, Index: s.Last() + 1}
	s.Entries = append(s.Entries, wire.Applied{Position: sent.Position, Times: sent.Times, Writes: sent.Writes, Effects: storetest.EffectsOf(data)})
	must(s.T, d.Apply(s.Context(), &sent))
}

// expectEntries compares the effects of each entry that the redo log has after the newest checkpoint, which must lead to an index.
func (s *payingStore) expectEntries(set *Set, end logpos.Index) {
	s.Helper()
	sorted := func(effects []engine.Effect) []engine.Effect {
		return slices.SortedFunc(slices.Values(effects), func(a, b engine.Effect) int { return bytes.Compare(a.Key, b.Key) })
	}
	c := set.List()[len(set.List())-1]
	at := c.At.Index
	var got expanded.Records
	for _, file := range set.chain(c) {
		must(s.T, set.replay(file, at, end, func(e *wire.Applied) error {
			at++
			want, err := s.All()[at], got.Unfold(e, s.owned, cluster.KnownSecret)
			want.Effects = slices.DeleteFunc(slices.Clone(want.Effects), func(e engine.Effect) bool { return !s.owned.KeysIn(cluster.KnownSecret)(e.Key) })
			same := slices.EqualFunc(sorted(got.AllEffects()), sorted(want.Effects), func(a, b engine.Effect) bool {
				return bytes.Equal(a.Key, b.Key) && bytes.Equal(a.Value, b.Value) && (a.Value == nil) == (b.Value == nil) && a.Due == b.Due
			})
			if !same || e.Position != want.Position || e.Times != want.Times {
				s.Fatalf("entry %v has other effects or times than were applied: %v", e.Position, err)
			}
			return err
		}))
	}
	if at != end {
		s.Fatalf("the redo log ends at index %d, not %d", at, end)
	}
}

// expectReplay builds the database as of an index from the checkpoints and the redo log, and compares every record.
func (s *payingStore) expectReplay(d *db.DB, at logpos.Index) {
	s.Helper()
	e, share := s.All()[at], storeapi.Share{At: at, Partitions: s.owned}
	c, ok := Of(d).checkpointFor(share)
	if !ok {
		s.Fatalf("no checkpoint leads to index %d; they reach %+v", at, Of(d).Ranges())
	}
	env := d.Environment
	env.Dir = env.Dir.Subdirectory(StagingDraft)
	order := storeapi.Alignment{Share: share, To: db.AppliedState{Position: e.Position, Times: e.Times, Writes: e.Writes}.Moment(0)}
	must(s.T, Of(d).verifyAndReplay(s.Context(), d.Environment, env.Dir, c, order, func(string) bool { return true }))
	staged, err := db.Open(env, db.AppliedState{}, nil)
	must(s.T, err)
	defer staged.Close(false)
	v, err := staged.View(at)
	must(s.T, err)
	defer v.Close()
	got, want := map[string][]byte{}, s.StateAt(at)
	maps.DeleteFunc(want, func(key string, value []byte) bool {
		return value == nil || !s.owned.KeysIn(cluster.KnownSecret)([]byte(key))
	})
	for p := range s.owned.All() {
		must(s.T, v.ThrottledScan(s.Context(), 0).Partition(p, func(key []byte, r db.Record) error {
			if _, twice := got[string(key)]; !twice || key[0] != engine.NamespaceID || bytes.Equal(r.Value, want[string(key)]) {
				got[string(key)] = bytes.Clone(r.Value)
			}
			return nil
		}))
	}
	for key, value := range want {
		if !bytes.Equal(got[key], value) {
			s.Fatalf("at index %d, %q is %x and not %x", at, key, got[key], value)
		}
	}
	if len(got) != len(want) {
		s.Fatalf("at index %d it has %d records, and not %d", at, len(got), len(want))
	}
}

// The log begins in the format of release 1.3.0, so one file has both kinds of entry. A store of one gets its postings
// whole, one of two whole and then packed, and one of eight packed.
func TestAPowerCutAtAnyWriteOfTheRedoLogLosesNothingThatWasSynced(t *testing.T) {
	for _, stores := range []int{1, 2, 8} {
		t.Run(fmt.Sprint("a store of ", stores), simtest.Subtest(func(t *testing.T) {
			type cut struct {
				disk   *vfs.MemFS
				synced logpos.Index
			}
			var (
				mu      sync.Mutex
				cuts    []cut
				running atomic.Pointer[db.DB]
			)
			s, disk, random := newPayingStore(t, uint64(stores), stores), simdisk.New(), rand.New(rand.NewPCG(uint64(stores), 1))
			d := s.open(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
				mu.Lock()
				defer mu.Unlock()
				ofRedo := strings.Contains(op.Path, RedoPrefix) || strings.HasSuffix(op.Path, storedir.CheckpointsDir)
				if d := running.Load(); d != nil && ofRedo && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
					synced := d.CommittedIndex()
					cuts = append(cuts, cut{disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random}), synced})
				}
				return nil
			})))
			running.Store(d)
			for entry := range 36 {
				s.pay(d, 10+s.Random.IntN(100), min(format.Fourth+format.Version(entry/6), format.Fifth))
				time.Sleep(time.Duration(entry%3/2) * 100 * time.Millisecond)
				if entry%12 == 11 {
					Of(d).MakeNow()
				}
			}
			must(t, d.Close(true))
			if last := s.All()[s.Last()].Postings; len(cuts) < 36 || cluster.PartitionOfPosting(last) == 0 {
				t.Fatalf("there were only %d cuts, or the posting %d is still in the first stripe", len(cuts), last)
			}

			for i, c := range append(cuts, cut{disk.CrashClone(vfs.CrashCloneCfg{}), s.Last()}) {
				d := s.open(simdisk.Wrap(c.disk))
				reaches := Of(d).Ranges()
				end := reaches[len(reaches)-1].Through.Index
				if end < c.synced {
					t.Fatalf("cut %d leads to index %d, though %d had been synced", i, end, c.synced)
				}
				s.expectEntries(Of(d), end)
				if i == len(cuts) {
					s.expectReplay(d, end)
				} else if i%12 == 11 { // building a database takes too long to do it for each
					s.expectReplay(d, end-logpos.Index(s.Random.IntN(int(min(end, 8)))))
				}
				must(t, d.Close(false))
			}
		}))
	}
}

// A backup's pin splits a segment of the buffer, and each part goes to the redo log by itself.
func TestTheRedoLogHasBothPartsOfASplitSegment(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newPayingStore(t, 1, 1)
		d := s.open(simdisk.New())
		defer d.Close(false)
		for range 5 {
			s.pay(d, 100, format.Fifth)
		}
		s.pay(d, 3000, format.Fifth) // so large that the buffer does not copy it
		s.pay(d, 100, format.Fifth)
		for _, kept := range []logpos.Index{4, s.Last()} {
			d.KeepInMemoryAfter(kept)
			time.Sleep(time.Second)
			if d.CommittedIndex() != kept {
				t.Fatalf("it has written up to %d, and not %d", d.CommittedIndex(), kept)
			}
			s.expectReplay(d, kept)
		}
	})
}
