package store

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/cluster"
	"holdout/internal/lab/simtest"
	"holdout/internal/lab/storetest"
	"holdout/internal/storage/datadir"
	"holdout/internal/store/db"
	"holdout/internal/store/repair"
	"holdout/internal/store/storeconf"
	"holdout/internal/store/storedir"
	"holdout/internal/wire"
)

// lastCopy is the disk of a stopped store with several tables, files of ids and their index. No peer runs.
type lastCopy struct {
	*ledger
	stopped *running
	disk    *vfs.MemFS
	files   map[string][]byte
}

func newLastCopy(t *testing.T) *lastCopy {
	l := newLedger(t, 40_000, time.Hour)
	l.cluster.Settings.StoreMemoryBytes = storeconf.MinMemoryBytes
	s := l.start("one/store-0")
	l.workUntil("the ids have an index", func() bool {
		l.Churn(5)
		s.awaitFlushed(l.trade(100, 100))
		return s.Status().IDs.Runs > 0
	})
	if err := s.databases.Current().Whitebox().Pebble().Compact(t.Context(), []byte{0}, []byte{255}, false); err != nil { // so that no later start has reason to
		t.Fatal(err)
	}
	s.awaitFlushed(l.Churn(1))
	s.awaitFlushed(l.Churn(1))
	if err := s.stop(); err != nil {
		t.Fatal(err)
	}
	disk := s.memoryDisk().MemFS
	l.tuning.ChecksumScanRest = time.Millisecond
	return &lastCopy{l, s, disk, storetest.Contents(disk, s.Dir.Current())}
}

// with gives a copy of a disk on which a file has other content, or none.
func (c *lastCopy) with(disk *vfs.MemFS, name string, content []byte) *vfs.MemFS {
	disk = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
	path := disk.PathJoin(c.stopped.Dir.Current(), name)
	if _ = disk.Remove(path); content != nil {
		if err := datadir.WriteFileOn(disk, path, content); err != nil {
			c.Fatal(err)
		}
	}
	return disk
}

func (c *lastCopy) named(part string) (found string) {
	for _, name := range slices.Sorted(maps.Keys(c.files)) {
		if strings.Contains(name, part) && !strings.HasPrefix(name, "marker") {
			found = name
		}
	}
	return found
}

// firstTable has the lowest number, and named gives the highest. Those between are no different.
func (c *lastCopy) firstTable() string {
	names := slices.Sorted(maps.Keys(c.files))
	return names[slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, ".sst") })]
}

// answers reports whether the store serves. If it does, every answer must be right.
func (c *lastCopy) answers(s *running, what string) (serves bool) {
	c.eventually(what+": the store serves, or says that it is damaged", func() bool {
		status := s.Status()
		if serves = false; !status.Serving || status.Applied.Index < c.Last() {
			return strings.Contains(status.Problem, "damaged") && status.HeldUp != ""
		}
		keys := storetest.KeysIn(s.owned())
		answer := s.fetch(wire.Fetch{At: c.Last(), Keys: keys})
		if answer.Failure != "" {
			return false
		}
		err := c.Mismatch(keys, answer)
		if err == nil {
			err = c.differs(s, wire.Fetch{})
		}
		if serves = err == nil; !serves && !strings.HasPrefix(err.Error(), "refused") {
			c.Fatalf("%s: %v", what, err)
		}
		return serves
	})
	return serves
}

func harms(whole []byte, places int) map[string][]byte {
	all := map[string][]byte{"removed": nil}
	if len(whole) > 0 {
		all["emptied"], all["halved"] = []byte{}, whole[:len(whole)/2]
		for n := range places {
			at, flipped := (len(whole)-1)*n/(places-1), bytes.Clone(whole)
			flipped[at] ^= 1
			all[fmt.Sprint("flipped at ", at)] = flipped
		}
	}
	return all
}

// Each file is removed, cut short and flipped, where the log has nothing that the store had flushed. The store answers rightly, as it
// must if the file held no data of its own. Or it refuses, deletes no data, and is whole again once the file is put back.
// It runs on the real clock, so that reads race the checksum scan to the damage.
func TestNoDamageToAFileOfTheLastCopyCostsAnother(t *testing.T) {
	t.Parallel()
	c := newLastCopy(t)
	c.trim("one")
	for _, name := range slices.Sorted(maps.Keys(c.files)) {
		essential := db.HoldsData(name) || strings.HasPrefix(name, db.ManifestPrefix)
		places := 3
		if strings.HasPrefix(name, db.ManifestPrefix) {
			places = 8
		}
		if strings.HasSuffix(name, ".sst") && name != c.named(".sst") && name != c.firstTable() {
			continue
		}
		for harm, content := range harms(c.files[name], places) {
			if testing.Short() && (harm != "halved" || !essential) {
				continue
			}
			what, disk := name+" "+harm, c.with(c.disk, name, content)
			s := c.stopped.restartOn(disk)
			serves := c.answers(s, what)
			if err := s.stop(); err != nil || !serves && !essential {
				t.Fatalf("%s: the store does not serve: %v", what, err)
			} else if serves {
				continue
			}
			left := storetest.Contents(disk, s.Dir.Current())
			for other, whole := range c.files {
				if db.HoldsData(other) && other != name && !bytes.Equal(left[other], whole) {
					t.Fatalf("%s: the intact %s is gone", what, other)
				}
			}
			if s = s.restartOn(c.with(disk, name, c.files[name])); !c.answers(s, what+", and put back") || s.stop() != nil {
				t.Fatalf("%s, and put back: %s", what, s.Status().Problem)
			}
		}
	}

	disk := c.disk
	for name, content := range c.files {
		if len(content) == 0 {
			disk = c.with(disk, name, nil)
		}
	}
	s := c.stopped.restartOn(disk)
	if !c.answers(s, "no empty file") || s.stop() != nil {
		t.Fatal("without its empty files, the store does not serve")
	}

	manifest := c.named(db.ManifestPrefix)
	flipped := bytes.Clone(c.files[manifest])
	flipped[len(flipped)/2] ^= 1
	disk = c.with(c.with(c.disk, storedir.ReceiptFile, nil), manifest, flipped)
	if s = s.restartOn(disk); c.answers(s, "no receipt") || s.stop() != nil || storetest.Contents(disk, s.Dir.Current())[c.named(".sst")] == nil {
		t.Fatal("a database of release 1.0.0 has lost a table to its damaged MANIFEST")
	}
}

func TestWhatTheLogCanBringBackIsMadeAgain(t *testing.T) {
	simtest.Run(t, testWhatTheLogCanBringBackIsMadeAgain)
}

func testWhatTheLogCanBringBackIsMadeAgain(t *testing.T) {
	r := newRig(t)
	s := r.start("one/store-0")
	early := r.Churn(20)
	s.awaitFlushed(early)
	c := &lastCopy{ledger: &ledger{rig: r}, stopped: s}
	c.files = storetest.Contents(s.Dir.Files, s.Dir.Current())
	manifest := c.named(db.ManifestPrefix)
	s.awaitFlushed(r.Churn(20))
	disk := s.crash()

	s = s.restartOn(c.with(disk, c.named(".sst"), []byte("no table")))
	s.expectAll()
	r.eventually("the damaged database is cleared away", func() bool { return !s.Dir.HasPrevious() })
	s.stop()

	s.log.base.Store(uint64(early))
	s = s.restartOn(c.with(disk, manifest, c.files[manifest]))
	s.expectAll()
}

// The log has gone back to an old disk, and only the damaged store knows of what came later.
func TestADamagedStoreIsNotMadeAgainFromALogThatHasGoneBack(t *testing.T) {
	simtest.Run(t, testADamagedStoreIsNotMadeAgainFromALogThatHasGoneBack)
}

func testADamagedStoreIsNotMadeAgainFromALogThatHasGoneBack(t *testing.T) {
	r := newRig(t)
	s := r.start("one/store-0")
	early := r.Churn(20)
	s.awaitFlushed(early)
	c := &lastCopy{ledger: &ledger{rig: r}, stopped: s, files: storetest.Contents(s.Dir.Files, s.Dir.Current())}
	manifest := c.named(db.ManifestPrefix)
	s.awaitFlushed(r.Churn(20))
	disk := s.crash()
	c.files[c.named(".sst")] = []byte("no table")

	for _, name := range []string{manifest, c.named(".sst")} {
		s.log.end.Store(uint64(early))
		s = s.restartOn(c.with(disk, name, c.files[name]))
		r.eventually(name+": the log hears how far the store had come", func() bool {
			report := s.report()
			if report.Serving && report.Applied.Index < r.Last() {
				t.Fatalf("%s: it serves as of index %d, and had come to %d", name, report.Applied.Index, r.Last())
			}
			return !report.Serving && report.Applied.Index == r.Last()
		})
		time.Sleep(4 * storeconf.PollEvery)
		s.expectRefusal()
		s.log.end.Store(uint64(db.Latest))
		s.expectAll()
		s.stop()
	}
}

// It runs on the real clock, so that the writer applies deletions while the copy is under way.
func TestADamagedStoreGoesBackToAnOutdatedPeerOnlyIfItsLogHasTheRest(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	early := r.Churn(20)
	r.startSite("two")
	r.log("two").end.Store(uint64(early))
	s := r.start("one/store-0")
	s.awaitFlushed(r.Churn(20))
	c := &lastCopy{ledger: &ledger{rig: r}, stopped: s}
	disk := s.crash()
	c.files = storetest.Contents(disk, s.Dir.Current())
	s.log.base.Store(uint64(early))
	s.log.end.Store(uint64(early))

	s = s.restartOn(c.with(disk, c.named(db.ManifestPrefix), nil))
	r.eventually("the log hears how far the store had come", func() bool {
		if s.Status().Copies > 0 {
			t.Fatal("it has given up its database for an older one")
		}
		return s.report().Applied.Index == r.Last()
	})
	s.log.end.Store(uint64(db.Latest))
	s.expectAll()
}

func TestADamagedIndexIsMadeAgainWhileTheStoreRuns(t *testing.T) {
	simtest.Run(t, testADamagedIndexIsMadeAgainWhileTheStoreRuns)
}

func testADamagedIndexIsMadeAgainWhileTheStoreRuns(t *testing.T) {
	c := newLastCopy(t)
	c.trim("one")
	s := c.stopped.restartOn(c.disk)
	before := s.databases.Current()
	storetest.Rewrite(t, c.disk, c.disk.PathJoin(s.Dir.Current(), c.named(".index")), func(b []byte) []byte { b[100] ^= 1; return b })
	c.eventually("the checksum scan has found it", func() bool { return s.databases.Current() != before })
	c.expect(s)
}

// It runs on the real clock, so that the writer applies deletions while the copy is under way.
func TestAStoreThatItsLogLeftBehindStillSupplies(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.Churn(100)
	s := r.start("one/store-0")
	left := s.crashAfterFlush()
	r.trim("two")
	r.Churn(20)
	r.trim("one")
	s = s.restartOn(left)
	s.awaitProblem("its log holds only what follows")
	for _, empty := range r.startSite("two") {
		empty.expectAll()
	}
	s.expectAll()
}

// The only source of a rebuild loses its disk midway. What the store had before, and the source's log, make a whole.
// It runs on the real clock, so that the writer applies deletions while the copy is under way.
func TestTheDatabaseThatARebuildReplacesStillSupplies(t *testing.T) {
	t.Parallel()
	untilStruck(t, playSupplyDuringARebuild)
}

func playSupplyDuringARebuild(t *testing.T) (struck bool) {
	r := newRig(t)
	r.tuning.CopyStall = time.Second
	link := r.meddle(midWay/2, func([]byte) verdict { return swallow })
	r.Churn(100)
	s := r.start("one/store-0")
	left := s.crashAfterFlush()
	sources := r.startSite("two")
	r.trim("two")
	r.Churn(20)
	r.trim("one")
	s = s.restartOn(left)
	if !link.strikes(s) {
		return false
	}
	for _, source := range sources {
		source.stop()
	}
	link.healed.Store(true)
	for _, empty := range r.startSite("two") {
		empty.expectAll()
	}
	s.expectAll()
	r.eventually("the previous database is cleared away", func() bool { return !s.Dir.HasPrevious() })
	return true
}

func TestADatabaseOfAnotherHistoryIsKeptForGood(t *testing.T) {
	simtest.Run(t, testADatabaseOfAnotherHistoryIsKeptForGood)
}

func testADatabaseOfAnotherHistoryIsKeptForGood(t *testing.T) {
	r := newRig(t)
	r.Churn(50)
	s := r.start("one/store-0")
	s.awaitFlushed(r.Last())
	r.startSite("two")
	s.databases.Current().Quarantine(repair.ErrDiverged)
	r.eventually("it is rebuilt", func() bool { return s.Status().Copies > 0 && s.report().Durable == cluster.AllPartitions() })
	names, _ := s.Dir.Files.List(s.dir)
	if !slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, "lost-") }) {
		t.Fatalf("the folder has %v", names)
	}
}

// A store that was drained while it was down has left the cluster, but its database can stand in for its successor's.
func TestADrainedStoresDatabaseCanBeGivenToItsSuccessor(t *testing.T) {
	simtest.Run(t, testADrainedStoresDatabaseCanBeGivenToItsSuccessor)
}

func testADrainedStoresDatabaseCanBeGivenToItsSuccessor(t *testing.T) {
	r := newRig(t)
	r.Churn(50)
	drained := r.start("two/store-0")
	had, disk := drained.owned(), drained.crashAfterFlush()
	r.trim("two")
	r.Churn(20)
	r.place("two/store-0", cluster.PartitionSet{})
	r.place("two/store-1", had)

	successor := storedir.Dir{Files: disk, Root: t.TempDir()}
	if err := errors.Join(disk.MkdirAll(successor.Root, 0o700), disk.Rename(drained.Dir.Current(), successor.Current())); err != nil {
		t.Fatal(err)
	}
	r.startOn("two/store-1", successor.Root, disk).expectAll()
}
