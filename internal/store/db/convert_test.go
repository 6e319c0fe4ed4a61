package db

import (
	"bytes"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"holdout/internal/cluster"
	"holdout/internal/codec"
	"holdout/internal/engine"
	"holdout/internal/lab/simtest"
	"holdout/internal/lab/storetest"
	"holdout/internal/logpos"
	"holdout/internal/storage/backupfile"
	"holdout/internal/store/keyspace"
	"holdout/internal/store/mvcc"
	"holdout/internal/store/storeconf"
	"holdout/internal/store/storedir"
)

type noRedoLog struct{}

func (noRedoLog) Append([]*mvcc.Segment) error              { return nil }
func (noRedoLog) IsOutOfSpace() bool                        { return false }
func (noRedoLog) CloseFiles()                               {}
func (noRedoLog) Sync(<-chan time.Time, func() error) error { return nil }

// openInUse opens a database as the one that follows the log, which alone is converted.
func openInUse(t *testing.T, files vfs.FS) *DB {
	d, err := OpenWithRedoLog(storeconf.Environment{
		Secret: cluster.KnownSecret,
		Dir:    storedir.Dir{Files: files, Root: "/"}, Budget: storeconf.DivideMemory(storeconf.MinMemoryBytes), Tuning: storeconf.DefaultTuning,
		Clock: simtest.Clock(), Log: slog.New(slog.DiscardHandler), Stop: func(err error) { t.Error(err) },
	}, AppliedState{}, HoldingAll(0, cluster.AllPartitions()), func(*DB) RedoLog { return noRedoLog{} })
	must(t, err)
	return d
}

// mixedKeys lie before, in, between and behind the two namespaces that have files, in a few partitions.
var mixedKeys = func() (keys [][]byte) {
	for i := 0; len(keys) < 300; i++ {
		namespace := []byte{engine.NamespaceKey, engine.NamespaceAccount, engine.NamespaceAccount, engine.NamespaceRefunds, engine.NamespaceOpening, engine.NamespaceStream}[i%6]
		if key := storetest.Key(namespace, i); cluster.PartitionOf(cluster.KnownSecret, key) < mixedPartitions {
			keys = append(keys, key)
		}
	}
	return keys
}()

const mixedPartitions = 3

func addMixed(h *storetest.History, effects int) {
	all := make([]engine.Effect, effects)
	for i := range all {
		if all[i].Key = mixedKeys[h.Random.IntN(len(mixedKeys))]; h.Random.IntN(4) > 0 {
			all[i].Value = fmt.Appendf(nil, "%0100x", h.Random.Uint64())
		}
	}
	h.Add(all...)
}

// newOldDatabase writes a history as release 1.3.0 would, with all records in Pebble.
func newOldDatabase(t *testing.T) (*vfs.MemFS, *storetest.History) {
	disk, h := vfs.NewCrashableMem(), storetest.NewHistory()
	addMixed(h, 500)
	d, err := openOnly(t, disk)
	must(t, err)
	d.Whitebox().StopWriter()
	b, last := d.newBatch(0), h.All()[h.Last()]
	for key, value := range h.StateAt(h.Last()) {
		if value != nil {
			b.set(pathOf([]byte(key)), Record{Value: value}.Append(nil))
		}
	}
	b.set(keyspace.AppliedKey, AppliedState{Position: last.Position, Times: last.Times, Writes: last.Writes}.Append(nil))
	b.set(keyspace.PartitionsKey, d.Partitions().append(nil))
	must(t, d.writeBatch(b), d.pebble.Flush(), d.Close(false))
	return disk, h
}

func pathOf(key []byte) []byte {
	return keyspace.AppendPath(nil, key, cluster.KeyHash(cluster.KnownSecret, key))
}

func follow(t *testing.T, d *DB, h *storetest.History) {
	for _, e := range h.All()[d.Applied().Index+1:] {
		must(t, d.Apply(t.Context(), &e))
	}
}

// walked returns all records of the mixed partitions.
func walked(t *testing.T, walk func(span, visitor) error) map[string][]byte {
	found, previous := map[string][]byte{}, ""
	for p := range cluster.Partition(mixedPartitions) {
		must(t, walk(keyspace.PartitionSpan(p), func(path []byte, r Record) bool {
			if string(path) <= previous {
				t.Errorf("a walk gave %q after %q", path, previous)
			}
			found[string(keyspace.KeyOfPath(path))], previous = bytes.Clone(r.Value), string(path)
			return true
		}))
	}
	return found
}

// expectHistory compares walks and point reads below the cache with the history at the view's position.
func expectHistory(t *testing.T, v *View, h *storetest.History) {
	t.Helper()
	want, found := h.StateAt(v.At.Index), walked(t, v.Walk)
	for _, key := range mixedKeys {
		r, err := v.Record(key)
		if must(t, err); !bytes.Equal(r.Value, want[string(key)]) || !bytes.Equal(found[string(key)], r.Value) {
			t.Fatalf("at index %d, %q is read as %q and walked as %q; want %q", v.At.Index, key, r.Value, found[string(key)], want[string(key)])
		}
	}
}

func expectHistoryNow(t *testing.T, d *DB, h *storetest.History) {
	t.Helper()
	v, err := d.View(Latest)
	must(t, err)
	defer v.Close()
	expectHistory(t, v, h)
}

func inPebble(t *testing.T, d *DB) map[string][]byte {
	it, err := d.pebble.NewIter(nil)
	must(t, err)
	defer it.Close()
	return walked(t, func(s span, visit visitor) error { return walkPebble(it, s, visit) })
}

// expectRightOrRefusedByTheOldRelease decodes the front of the partition state as release 1.3.0 does. If that succeeds, Pebble must have every record.
func expectRightOrRefusedByTheOldRelease(t *testing.T, d *DB, h *storetest.History) (refused bool) {
	value, closer, err := d.pebble.Get(keyspace.PartitionsKey)
	must(t, err)
	defer closer.Close()
	in := codec.NewReader(value)
	if in.Fields(func(f *codec.Fields) { codec.UintField(f, 1, new(uint64)) }); in.Err() != nil {
		return true
	}
	found, want := inPebble(t, d), h.StateAt(d.Applied().Index)
	for _, key := range mixedKeys {
		if !bytes.Equal(found[string(key)], want[string(key)]) {
			t.Fatalf("release 1.3.0 would open the database at index %d, and misread %q", d.Applied().Index, key)
		}
	}
	return false
}

func expectConverted(t *testing.T, d *DB) {
	t.Helper()
	for key := range inPebble(t, d) {
		if _, filed := filedKindOf(pathOf([]byte(key))); filed || d.Unconverted().Len() > 0 {
			t.Fatalf("%v are unconverted, and Pebble has %q", d.Unconverted(), key)
		}
	}
}

// tightDisk reports no room for a conversion while tight is set, though enough for the log's writes and for merges.
type tightDisk struct {
	vfs.FS
	tight *atomic.Bool
}

func (d tightDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	usage := vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 1 << 39}
	if d.tight.Load() {
		usage.AvailBytes = 64 << 20
	}
	usage.UsedBytes = usage.TotalBytes - usage.AvailBytes
	return usage, nil
}

// The conversion begins with the first write, or only after write-backs and merges have piled changes on Pebble's records.
func TestAPowerCutAtAnyWriteOfAConversionLosesNothing(t *testing.T) {
	for _, roomFrom := range []int{0, 27} {
		t.Run(fmt.Sprint("with room from flush ", roomFrom), simtest.Subtest(func(t *testing.T) {
			type cut struct {
				disk    *vfs.MemFS
				flushed logpos.Index
			}
			var (
				mu      sync.Mutex
				cuts    []cut
				running atomic.Pointer[DB]
				cutting atomic.Bool
				tight   atomic.Bool
			)
			disk, h := newOldDatabase(t)
			random := rand.New(rand.NewPCG(1, uint64(roomFrom)))
			tight.Store(roomFrom > 0)
			cutting.Store(roomFrom == 0)
			d := openInUse(t, tightDisk{errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if mu.Lock(); op.Kind.ReadOrWrite() == errorfs.OpIsWrite && cutting.Load() {
					c := cut{}
					if d := running.Load(); d != nil {
						c.flushed = d.FlushedIndex()
					}
					c.disk = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100 * random.IntN(2), RNG: random})
					cuts = append(cuts, c)
				}
				mu.Unlock()
				return nil
			})), &tight})
			running.Store(d)
			old, err := d.View(Latest)
			must(t, err)
			for flush := range roomFrom + 3 {
				if flush == roomFrom && roomFrom > 0 && d.Unconverted().Len() == 0 {
					t.Error("it has converted without room")
				}
				tight.Store(flush < roomFrom)
				cutting.Store(flush >= roomFrom-4) // the first merge is among them
				addMixed(h, 30)
				for follow(t, d, h); d.FlushedIndex() < h.Last(); time.Sleep(time.Second) {
					expectHistoryNow(t, d, h)
				}
			}
			expectHistory(t, old, h)
			old.Close()
			expectConverted(t, d)
			must(t, d.Close(true))

			refusals := map[bool]int{}
			for i, c := range cuts {
				d, err := openOnly(t, c.disk)
				if must(t, err); d.Applied().Index < c.flushed {
					t.Fatalf("cut %d left index %d, after %d was reported flushed", i, d.Applied().Index, c.flushed)
				}
				refusals[expectRightOrRefusedByTheOldRelease(t, d, h)]++
				expectHistoryNow(t, d, h)
				must(t, d.Close(false))

				d = openInUse(t, c.disk)
				follow(t, d, h)
				time.Sleep(time.Second)
				expectConverted(t, d)
				expectHistoryNow(t, d, h)
				must(t, d.Close(false))
			}
			if refusals[true] == 0 || roomFrom == 0 && refusals[false] == 0 {
				t.Errorf("the old release would refuse %d of the cuts, and open %d", refusals[true], refusals[false])
			}
		}))
	}
}

// In a busy store the next write-back soon brings the manifests, so only here is a step's own batch the last that a crash keeps.
func TestEachStepOfAConversionIsWholeInItsOwnBatch(t *testing.T) {
	disk, h := newOldDatabase(t)
	for steps := 0; steps <= len(filedKinds); steps++ {
		d, err := openOnly(t, disk)
		must(t, err)
		d.Whitebox().StopWriter()
		expectHistoryNow(t, d, h)
		if refused := expectRightOrRefusedByTheOldRelease(t, d, h); refused != (steps > 0) {
			t.Errorf("after %d steps, the old release refuses it: %v", steps, refused)
		}
		worked, err := d.convertAccounts()
		if must(t, err, d.pebble.Flush()); !worked {
			expectConverted(t, d)
		} else if steps == len(filedKinds) {
			t.Error("a step was lost")
		}
		must(t, d.Close(false))
	}
}

// A checkpoint, a staging database and a previous one are opened in this way.
func TestOnlyTheDatabaseInUseIsConverted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, h := newOldDatabase(t)
		d, err := openOnly(t, disk)
		must(t, err)
		defer d.Close(false)
		addMixed(h, 100)
		follow(t, d, h)
		time.Sleep(time.Minute)
		if expectHistoryNow(t, d, h); d.FlushedIndex() != h.Last() || d.Unconverted() != cluster.AllPartitions() {
			t.Errorf("at index %d only %v are unconverted", d.FlushedIndex(), d.Unconverted())
		}
	})
}

func TestAStoreWhoseMergesFallBehindHoldsBackCopiesAndThenReportsADebt(t *testing.T) {
	r := newRebuild(t, false)
	delayedAt := 0
	for chunks := 1; r.CompactionDebt() == 0; chunks++ {
		if chunks > 100 {
			t.Fatal("it reports no debt")
		}
		var c Chunk
		key := accountIn(0, chunks)
		c.Add(key, cluster.KeyHash(r.Secret, key), Record{Value: []byte("peer")})
		if must(t, r.Ingest(0, 0, c, ArrivalProgress{Lags: true}, false)); delayedAt == 0 && r.MustDelayCopies() && r.CompactionDebt() == 0 {
			delayedAt = chunks
		}
	}
	if delayedAt == 0 {
		t.Error("a copy would have caused the debt")
	}
}

// accountIn gives one of the accounts of a partition.
func accountIn(p cluster.Partition, nth int) []byte {
	for i := 0; ; i++ {
		if key := fmt.Append([]byte{engine.NamespaceAccount}, nth, "-", i); cluster.PartitionOf(cluster.KnownSecret, key) == p {
			return key
		}
	}
}

func TestACopysProgressNeverOutlivesItsAccounts(t *testing.T) {
	for _, inherited := range []bool{false, true} {
		r := newRebuild(t, inherited)
		must(t, r.seal())
		ingest := func(progress ArrivalProgress, keys ...[]byte) {
			var c Chunk
			for _, key := range keys {
				c.Add(key, cluster.KeyHash(r.Secret, key), Record{Value: []byte("peer")})
			}
			must(t, r.Ingest(0, 0, c, progress, false))
		}
		expect := func(wantProgress string, accounts int) {
			t.Helper()
			r.crash()
			var progress string
			must(t, r.ReadProgress(0, func(in *codec.Reader) { progress = string(in.Rest()) }))
			found := 0
			must(t, r.walkDisk(keyspace.AccountSpan(0), func([]byte, Record) bool { found++; return true }))
			if progress != wantProgress || found != accounts {
				t.Errorf("inherited %v: a crash left the progress %q and %d accounts; want %q and %d", inherited, progress, found, wantProgress, accounts)
			}
		}
		ingest(ArrivalProgress{Encoded: []byte("one")}, accountIn(0, 1))
		expect("one", 1)
		ingest(ArrivalProgress{Encoded: []byte("one"), Lags: true}, accountIn(0, 2))
		expect("one", 1) // it has cost no sync
		ingest(ArrivalProgress{Encoded: []byte("one"), Lags: true}, accountIn(0, 2))
		ingest(ArrivalProgress{Encoded: []byte("two")})
		expect("two", 2)
	}
}

func TestARestoreKeepsTheLastRecordOfEachAccountInAnyOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, want := vfs.NewMem(), map[string][]byte{}
		d, err := openOnly(t, disk)
		must(t, err)
		random := rand.New(rand.NewPCG(1, 2))
		must(t, d.Restore(t.Context(), func(visit backupfile.Visitor) (err error) {
			for i := 0; i < 6000 && err == nil; i++ { // more batches than a partition may have runs
				key := mixedKeys[random.IntN(len(mixedKeys))]
				if _, filed := filedKindOf(pathOf(key)); filed {
					if want[string(key)] = nil; random.IntN(8) > 0 {
						want[string(key)] = fmt.Append(nil, i, strings.Repeat("x", 12<<10))
					}
					err = visit(key, want[string(key)])
				}
			}
			return err
		}), d.Close(true))
		d, err = openOnly(t, disk)
		must(t, err)
		defer d.Close(false)
		found := walked(t, d.walkDisk)
		for key, value := range want {
			if !bytes.Equal(found[key], value) {
				t.Errorf("%q is %.8q, want %.8q", key, found[key], value)
			}
		}
	})
}
