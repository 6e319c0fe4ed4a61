package store

import (
	"crypto/rand"
	"errors"
	"holdout/internal/logpos"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/api/storeapi"
	"holdout/internal/engine"
	"holdout/internal/lab/simtest"
	"holdout/internal/lab/storetest"
	"holdout/internal/storage/backupfile"
	"holdout/internal/storage/datadir"
	"holdout/internal/store/checkpoint"
	"holdout/internal/store/db"
	"holdout/internal/store/storeconf"
	"holdout/internal/store/storedir"
	"holdout/internal/wire"
)

// crashedApart has the stores of site two start again without their log, the second one before the last entries.
func (l *ledger) crashedApart() []*running {
	l.work(2)
	stores := l.startSite("two")
	behind := stores[1].crashAfterFlush()
	l.work(2)
	ahead := stores[0].crashAfterFlush()
	l.log("two").silent.Store(true)
	return []*running{stores[0].restartOn(ahead), stores[1].restartOn(behind)}
}

func (l *ledger) momentAt(at logpos.Index) backupfile.Moment {
	e := l.All()[at]
	return backupfile.Moment{Term: e.Position.Term, Index: at, Times: engine.Times{Time: e.Time, Uptime: e.Uptime}, Writes: e.Writes}
}

// Two attempts get one number if they are made within a second, or by a clock that is behind the last era.
func TestAnOrderIsVoidIfAnEraOfItsNumberEndsElsewhere(t *testing.T) {
	t.Parallel()
	for _, staged := range []bool{true, false} {
		t.Run("", simtest.Subtest(func(t *testing.T) {
			l := newLedger(t, 500, time.Hour)
			stores := l.crashedApart()
			s, had := stores[0], l.Last()
			end, shares := l.plan(stores)
			order := storeapi.Alignment{Share: shares[s.self], Era: 101, To: end, Excesses: nil}
			if !staged {
				order = storeapi.Alignment{Share: storeapi.Share{At: had, Partitions: s.owned()}, Era: 101, To: l.momentAt(l.Add()), Excesses: nil}
			}
			if err := s.align(t.Context(), order); err != nil {
				t.Fatal(err)
			}
			disk := s.crash()
			last := l.work(2)
			l.recoverAt(l.All()[last].Position) // the second goes on from a log that has all
			l.restartLog("two")
			if s = s.restartOn(disk); s.Status().Applied.Index != had {
				t.Fatalf("it had index %d, and starts at %v", had, s.Status().Applied)
			}
			s.expectStateAt(had)
		}))
	}
}

// A table that a compaction has replaced, or a file of ids that have lapsed, is read by no checksum scan.
func TestAFileThatOnlyACheckpointHasIsReadBeforeTheDataMakesWayForIt(t *testing.T) {
	t.Parallel()
	for _, suffix := range []string{".sst", ".records"} {
		t.Run(suffix, simtest.Subtest(func(t *testing.T) {
			l := newLedger(t, 5000, time.Hour)
			var effects []engine.Effect
			for i := range 200 {
				effects = append(effects, engine.Effect{Key: storetest.Key(engine.NamespaceKey, 1e6+i), Value: []byte(strings.Repeat(rand.Text(), 100))})
			}
			l.Add(effects...)
			l.trade(5, 400)
			stores := l.startSite("two")
			s, d := stores[0], stores[0].databases.Current()
			l.workUntilCheckpoints(s, 1)
			l.log("two").silent.Store(true)
			defer checkpoint.Of(d).Freeze()()
			all := checkpoint.Of(d).List()
			c, files := all[len(all)-1], s.Dir.Files

			var victim string
			var content []byte
			names, _ := files.List(checkpoint.Of(d).Path(c.Name()))
			for _, name := range names {
				if b, _ := datadir.ReadFileOn(files, checkpoint.Of(d).Path(c.Name(), name)); strings.HasSuffix(name, suffix) && len(b) > len(content) {
					victim, content = name, b
				}
			}
			content[len(content)/3] ^= 1
			if err := datadir.WriteFileOn(files, checkpoint.Of(d).Path(c.Name(), victim), content); err != nil {
				t.Fatal(err)
			}
			since := checkpoint.NewKeeper(s.Environment, nil, s.self, nil)
			since.Dir.Root = files.PathJoin(s.dir, "since") // whose database no longer has the file
			draft := storedir.Dir{Files: files, Root: files.PathJoin(s.dir, checkpoint.StagingDraft)}
			order := storeapi.Alignment{Share: storeapi.Share{At: c.At.Index, Partitions: c.Partitions}, Era: 101, To: c.At.Moment(0), Excesses: nil}
			if err := since.ReplayOn(t.Context(), draft, checkpoint.Of(d), c, order); !errors.Is(err, db.ErrDamaged) {
				t.Fatalf("with %s damaged, going back gives %v", victim, err)
			}
		}))
	}
}

// linkedDisk has a capacity, of which a store's database takes its part with its past. A file counts once for all its links.
type linkedDisk struct {
	vfs.FS
	root     string
	capacity atomic.Uint64
}

func (d *linkedDisk) used() (sum uint64) {
	sizes := map[string]int64{}
	var walk func(dir string)
	walk = func(dir string) {
		names, _ := d.List(dir)
		for _, name := range names {
			if info, err := d.Stat(d.PathJoin(dir, name)); err == nil && info.IsDir() {
				walk(d.PathJoin(dir, name))
			} else if err == nil && dir != d.root {
				sizes[name] = info.Size()
			}
		}
	}
	walk(d.root)
	for _, size := range sizes {
		sum += uint64(size)
	}
	return sum
}

func (d *linkedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	total := d.capacity.Load()
	return vfs.DiskUsage{TotalBytes: total, AvailBytes: total - min(total, d.used())}, nil
}

// The redo log has taken the room that the first compaction needed.
func TestDeletionsGiveAStoreItsRoomBackOnceItsPastHasGone(t *testing.T) {
	simtest.Run(t, testDeletionsGiveAStoreItsRoomBackOnceItsPastHasGone)
}

func testDeletionsGiveAStoreItsRoomBackOnceItsPastHasGone(t *testing.T) {
	r := newRig(t)
	r.tuning.FlushEvery = 400 * time.Millisecond
	disk := &linkedDisk{FS: vfs.NewMem(), root: t.TempDir()}
	disk.capacity.Store(1 << 30)
	s := r.startOn("two/store-0", disk.root, disk)
	var deletions []engine.Effect
	for i := range 300 {
		value := make([]byte, 30_000)
		rand.Read(value)
		r.Add(engine.Effect{Key: storetest.Key(engine.NamespaceKey, i), Value: value})
		if i%10 > 0 {
			deletions = append(deletions, engine.Effect{Key: storetest.Key(engine.NamespaceKey, i)})
		}
	}
	s.awaitFlushed(r.Last())
	r.eventually("it has measured its data", func() bool { return s.report().Bytes > 3<<20 })
	s.awaitFlushed(r.Add(deletions...))
	disk.capacity.Store(disk.used() + 3*storedir.LeastFree/2)
	r.eventually("it has given up its past, or compacted", func() bool { return checkpoint.Of(s.databases.Current()).Count() == 0 || s.report().Bytes < 3<<20 })
	r.eventually("it has room", func() bool { return !s.report().ShortOfSpace() })
}

func TestThePastOfADatabaseThatIsSetAsideMakesRoomForTheCopy(t *testing.T) {
	disk := &linkedDisk{FS: vfs.NewMem(), root: "store"}
	s := storedir.Dir{Files: disk, Root: disk.root}
	err := errors.Join(disk.MkdirAll("store/data/past", 0o755),
		datadir.WriteFileOn(disk, "store/data/1.sst", make([]byte, 100)), datadir.WriteFileOn(disk, "store/data/past/redo-1", make([]byte, 900)))
	disk.capacity.Store(1050)
	if err := errors.Join(err, s.SetAside(time.Unix(0, 0))); err != nil || disk.used() != 100 {
		t.Errorf("%d bytes are kept, where the database has 100: %v", disk.used(), err)
	}
}

func TestGoingBackOnAFullDiskFailsAtOnceAndCanBeTriedAgain(t *testing.T) {
	simtest.Run(t, testGoingBackOnAFullDiskFailsAtOnceAndCanBeTriedAgain)
}

func testGoingBackOnAFullDiskFailsAtOnceAndCanBeTriedAgain(t *testing.T) {
	l := newLedger(t, 0, time.Hour)
	l.cluster.Settings.StoreMemoryBytes = storeconf.MinMemoryBytes
	disk := &draftDisk{FS: vfs.NewMem()}
	s := l.startOn("two/store-0", t.TempDir(), disk)
	d := s.databases.Current()
	thaw := checkpoint.Of(d).Freeze() // so that the first checkpoint is the only one
	value := make([]byte, 100_000)
	for range 2 * s.Budget.Buffer / int64(len(value)) {
		l.Add(engine.Effect{Key: storetest.KeysIn(s.owned())[0], Value: value})
	}
	s.awaitFlushed(l.Last())
	c := checkpoint.Of(d).List()[0]
	defer thaw()
	draft := storedir.Dir{Files: disk, Root: disk.PathJoin(s.dir, checkpoint.StagingDraft)}
	order := storeapi.Alignment{Share: storeapi.Share{At: l.Last(), Partitions: s.owned()}, Era: 101, To: d.Applied().Moment(0), Excesses: nil}
	for _, full := range []bool{true, false} {
		disk.full.Store(full)
		done := make(chan error, 1)
		go func() { done <- s.keeper.ReplayOn(t.Context(), draft, checkpoint.Of(d), c, order) }()
		l.workUntil("it has ended", func() bool { return len(done) > 0 })
		if err := <-done; full != (err != nil) || errors.Is(err, db.ErrDamaged) {
			t.Fatalf("it gives %v", err)
		}
	}
}

// draftDisk can be full for a stage alone.
type draftDisk struct {
	vfs.FS
	full atomic.Bool
}

func (d *draftDisk) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if d.full.Load() && strings.HasSuffix(path, checkpoint.StagingDraft) {
		return vfs.DiskUsage{TotalBytes: 1 << 40}, nil
	}
	return vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 1 << 39}, nil
}

// A stage shares files with the database that it replaces, and a copy of the folder need not keep the links.
func TestOnARealDiskNeitherAStageNorTheDataChangesTheOthersFiles(t *testing.T) {
	t.Parallel()
	for _, copied := range []bool{false, true} {
		t.Run("", simtest.Subtest(func(t *testing.T) {
			l := newLedger(t, 2000, time.Hour)
			l.work(3)
			stores := []*running{l.startOn("two/store-0", t.TempDir(), vfs.Default), l.start("two/store-1")}
			stores[0].await(l.Last())
			l.workUntilCheckpoints(stores[0], 1)
			stood := l.work(2)
			behind := stores[1].crashAfterFlush()
			l.workUntilCheckpoints(stores[0], 1)
			s, dir := stores[0], stores[0].dir
			l.log("two").silent.Store(true)
			err := s.stop()
			if copied {
				dir = t.TempDir()
				err = errors.Join(err, os.CopyFS(dir, os.DirFS(s.dir)))
			}
			if err != nil {
				t.Fatal(err)
			}
			s = l.startOn(s.self, dir, vfs.Default)
			end, shares := l.plan([]*running{s, stores[1].restartOn(behind)})
			for range 2 {
				if err := s.align(t.Context(), storeapi.Alignment{Share: shares[s.self], Era: 101, To: end, Excesses: nil}); err != nil || end.Index != stood {
					t.Fatalf("going back to %d, where the other stood at %d: %v", end.Index, stood, err)
				}
			}
			expect := func(at logpos.Index) {
				t.Helper()
				s.expectStateAt(at)
				if err := errors.Join(l.differs(s, wire.Fetch{At: at, Exact: true}), s.stop()); err != nil {
					t.Fatal(err)
				}
			}
			expect(l.Last())
			before := l.cluster
			l.recoverAt(logpos.Position{Term: end.Term, Index: end.Index})
			l.restartLog("two")
			s = l.startOn(s.self, dir, vfs.Default)
			expect(stood)

			lost, _ := filepath.Glob(filepath.Join(dir, "lost-*"))
			l.cluster = before
			os.Remove(filepath.Join(dir, "layout.json")) // which has the era
			if err := errors.Join(os.RemoveAll(filepath.Join(dir, "data")), os.Rename(lost[0], filepath.Join(dir, "data"))); err != nil {
				t.Fatal(err)
			}
			l.restartLog("two")
			s = l.startOn(s.self, dir, vfs.Default)
			expect(l.Last())
		}))
	}
}

// A recovery may count on the old holder, and take the successor back to before it had the partition.
func TestAStoreHandsNothingOnWhileItsLogIsAway(t *testing.T) {
	simtest.Run(t, testAStoreHandsNothingOnWhileItsLogIsAway)
}

func testAStoreHandsNothingOnWhileItsLogIsAway(t *testing.T) {
	l := newLedger(t, 500, time.Hour)
	l.tuning.Linger = time.Hour // or until it restarts
	l.work(2)
	stores, leaving := l.startSite("two"), partitionRange(0, 3)
	l.place(stores[0].self, stores[0].owned().Without(leaving))
	l.place(stores[1].self, stores[1].owned().Union(leaving), stores...)
	stores[1].awaitPlaced()
	disk := stores[0].crashAfterFlush()
	l.restartLog("two")
	l.tuning.Linger = time.Millisecond // the new layout may not have reached its disk, and it would then linger afresh
	s := stores[0].restartOn(disk)
	if time.Sleep(time.Second); leaving.Without(s.databases.Current().Served()).Len() > 0 {
		t.Fatal("it has dropped what a recovery may be about to need")
	}
	l.log("two").silent.Store(false)
	s.awaitPlaced()
}
