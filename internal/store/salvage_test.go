package store

import (
	"errors"
	"holdout/internal/logpos"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/cluster"
	"holdout/internal/lab/simtest"
	"holdout/internal/lab/storetest"
	"holdout/internal/store/checkpoint"
	"holdout/internal/store/db"
	"holdout/internal/store/storeconf"
	"holdout/internal/store/storedir"
	"holdout/internal/store/transfer"
)

// lastTwo is the only two copies, at different positions, each with flipped bits in its largest file of some kind.
// Every record is intact on one disk or the other, and each log reaches back only to the store that is behind.
type lastTwo struct {
	*ledger
	stores []*running
	disks  []*vfs.MemFS
}

func newLastTwo(t *testing.T, ids int, kinds ...string) *lastTwo {
	c := &lastTwo{ledger: newLedger(t, ids, time.Hour)}
	c.cluster.Settings.StoreMemoryBytes = storeconf.MinMemoryBytes
	c.cluster.Sites[1].Stores = c.cluster.Sites[1].Stores[:1]
	c.cluster.Sites[1].Deal()
	c.Churn(200)
	c.stores = slices.Concat(c.startSite("one"), c.startSite("two"))
	c.workUntil("any ids that will be damaged have an index", func() bool {
		c.trade(50, 100)
		c.stores[0].awaitFlushed(c.Last())
		c.stores[1].awaitFlushed(c.Last())
		return !slices.Contains(kinds, ".records") || c.stores[0].Status().IDs.Runs > 1 && c.stores[1].Status().IDs.Runs > 1
	})
	c.trim("one")
	c.trim("two")
	var lost []string
	for n, s := range c.stores {
		s.awaitFlushed(c.Last())
		if err := s.databases.Current().Whitebox().Pebble().Compact(t.Context(), []byte{0}, []byte{255}, false); err != nil {
			t.Fatal(err)
		}
		var largest string
		var tables []string
		for _, table := range s.databases.Current().Whitebox().Tables() {
			tables = append(tables, table.Name)
		}
		disk := s.crash()
		files := storetest.Contents(disk, s.Dir.Current())
		for name, content := range files {
			if strings.HasSuffix(name, kinds[n]) && (kinds[n] != ".sst" || slices.Contains(tables, name)) && len(content) > len(files[largest]) {
				largest = name
			}
		}
		storetest.Rewrite(t, disk, disk.PathJoin(s.Dir.Current(), largest), func(b []byte) []byte {
			if kinds[n] == ".sst" {
				b[len(b)*(n+1)/8] ^= 1
				return b
			}
			lost = spoilIDs(b[:len(b)/idBlockBytes*3/4*idBlockBytes], 4, beside(lost)) // which runs have, so it still opens
			return b
		})
		c.disks = append(c.disks, disk)
		c.Churn(10)
	}
	c.tuning.ChecksumScanRest = time.Millisecond
	return c
}

// start has each store find its damage before it could be a source for the other.
func (c *lastTwo) start(on func(*vfs.MemFS) vfs.FS) {
	for n, s := range c.stores {
		server := c.openOn(s.self, s.dir, on(c.disks[n]))
		if d := server.databases.Current(); d != nil {
			if d.Whitebox().VerifyEachFile(); !d.IsDamaged() {
				c.Fatalf("%s is not damaged", s.self)
			}
		}
		c.stores[n] = c.run(server)
	}
}

func (c *lastTwo) expectWhole() {
	for _, s := range c.stores {
		s.expectAll()
		c.expect(s)
		c.eventually("the damaged database is cleared away", func() bool { return !s.Dir.HasPrevious() })
	}
}

// snugDisk always has a little room, and never enough for a second copy.
type snugDisk struct{ vfs.FS }

func (d snugDisk) GetDiskUsage(dir string) (vfs.DiskUsage, error) {
	if on := (storedir.Dir{Files: d.FS, Root: dir}); on.HasPrevious() && on.Size(on.Current()) == 0 {
		return vfs.DiskUsage{TotalBytes: 1}, nil
	}
	return vfs.DiskUsage{}, vfs.ErrUnsupported
}

func TestTwoCopiesThatAreDamagedInDifferentPlacesMakeAWhole(t *testing.T) {
	simtest.Run(t, testTwoCopiesThatAreDamagedInDifferentPlacesMakeAWhole)
}

func testTwoCopiesThatAreDamagedInDifferentPlacesMakeAWhole(t *testing.T) {
	c := newLastTwo(t, 100, ".sst", ".sst")
	c.start(func(disk *vfs.MemFS) vfs.FS { return disk })
	c.expectWhole()
}

// The first to be rebuilt needs its own damaged database, and must not delete that to make room.
func TestADamagedCopyThatItsRebuildNeedsIsKeptWhateverTheRoom(t *testing.T) {
	simtest.Run(t, testADamagedCopyThatItsRebuildNeedsIsKeptWhateverTheRoom)
}

func testADamagedCopyThatItsRebuildNeedsIsKeptWhateverTheRoom(t *testing.T) {
	c := newLastTwo(t, 100, ".sst", ".sst")
	c.start(func(disk *vfs.MemFS) vfs.FS { return snugDisk{disk} })
	c.expectWhole()
}

// A crash just after the damaged database was set aside leaves an empty one in its place.
// It runs on the real clock, so that the two rebuilds overlap.
func TestDamagedCopiesThatWereSetAsideMakeAWhole(t *testing.T) {
	t.Parallel()
	c := newLastTwo(t, 100, ".sst", ".sst")
	for n, s := range c.stores {
		if err := (storedir.Dir{Files: c.disks[n], Root: s.dir}).MakePrevious(); err != nil {
			t.Fatal(err)
		}
		c.stores[n] = s.restartOn(c.disks[n])
	}
	c.expectWhole()
}

// A block of ids has records of many partitions, so two bad ones have some of those in common.
func TestTwoCopiesThatAreDamagedInTheSamePartitionMakeAWhole(t *testing.T) {
	simtest.Run(t, testTwoCopiesThatAreDamagedInTheSamePartitionMakeAWhole)
}

func testTwoCopiesThatAreDamagedInTheSamePartitionMakeAWhole(t *testing.T) {
	c := newLastTwo(t, 40_000, ".records", ".records")
	both := cluster.AllPartitions()
	for n, s := range c.stores {
		env := s.Environment
		env.Dir.Files = c.disks[n]
		d, err := checkpoint.OpenDB(env, db.AppliedState{}, nil)
		if err != nil {
			t.Fatal(err)
		}
		both = db.Filter(both, func(p cluster.Partition) bool { return !d.Whitebox().ReadsThrough(p) })
		if err := d.Close(false); err != nil {
			t.Fatal(err)
		}
	}
	if both.Len() == 0 {
		t.Fatal("no partition is damaged in both")
	}
	c.start(func(disk *vfs.MemFS) vfs.FS { return disk })
	c.workUntil("one serves", func() bool { return c.stores[0].Status().Serving || c.stores[1].Status().Serving })
	c.expectWhole()
}

// Damage outside the records leaves every partition sound, so each of the two can be made again from the other.
// If both made room for that, nothing would be left. And a damaged source may never open again.
func TestADamagedCopyIsNotDeletedOnTheOfferOfAnother(t *testing.T) {
	simtest.Run(t, testADamagedCopyIsNotDeletedOnTheOfferOfAnother)
}

func testADamagedCopyIsNotDeletedOnTheOfferOfAnother(t *testing.T) {
	r := newRig(t)
	r.cluster.Sites[1].Stores = r.cluster.Sites[1].Stores[:1]
	r.cluster.Sites[1].Deal()
	r.Churn(50)
	var servers []*Server
	for _, s := range slices.Concat(r.startSite("one"), r.startSite("two")) {
		server := r.openOn(s.self, s.dir, snugDisk{s.crashAfterFlush()})
		server.databases.Current().Quarantine(db.Damaged("a block of the index of what is due"))
		for range transfer.MaxPartitionsSent { // so that no copy ends yet
			server.sender.Slots() <- struct{}{}
		}
		servers = append(servers, server)
	}
	r.trim("one")
	r.trim("two")
	stores := []*running{r.run(servers[0]), r.run(servers[1])}
	r.eventually("a copy begins", func() bool { return stores[0].Status().Copies+stores[1].Status().Copies > 0 })
	for _, s := range stores {
		if s.Status().Copies > 0 && !s.Dir.HasPrevious() {
			t.Fatalf("%s has deleted its database", s.self)
		}
	}
	for _, s := range stores {
		for range transfer.MaxPartitionsSent {
			<-s.sender.Slots()
		}
	}
	for _, s := range stores {
		s.expectAll()
		r.eventually("the damaged database is cleared away", func() bool { return !s.Dir.HasPrevious() })
	}
}

func TestADamagedCopyMakesRoomForOneFromAStoreInService(t *testing.T) {
	simtest.Run(t, testADamagedCopyMakesRoomForOneFromAStoreInService)
}

func testADamagedCopyMakesRoomForOneFromAStoreInService(t *testing.T) {
	r := newRig(t)
	r.Churn(50)
	sources := r.startSite("two")
	for _, source := range sources {
		source.awaitFlushed(r.Last())
		for range transfer.MaxPartitionsSent { // so that the copy does not end
			source.sender.Slots() <- struct{}{}
		}
	}
	s := r.startOn("one/store-0", t.TempDir(), snugDisk{vfs.NewMem()})
	s.await(r.Last())
	r.trim("one")
	s.databases.Current().Quarantine(db.Damaged("a block"))
	r.eventually("a copy begins", func() bool { return s.Status().Copies > 0 })
	if s.Dir.HasPrevious() {
		t.Fatal("it has kept a database for which there is no room")
	}
}

// The source is out of service either way. If it is damaged it may never open again, and the outdated copy is then all
// that is left. If it is only stranded, every disk is intact, and the copy must not wait for room.
// It runs on the real clock, so that the writer applies deletions while the copy is under way.
func TestAnOutdatedCopyMakesRoomOnlyForOneThatIsSound(t *testing.T) {
	t.Parallel()
	for _, sourceIsDamaged := range []bool{true, false} {
		r := newRig(t)
		r.cluster.Sites[1].Stores = r.cluster.Sites[1].Stores[:1]
		r.cluster.Sites[1].Deal()
		r.Churn(50)
		s, source := r.startSite("one")[0], r.startSite("two")[0]
		outdated := s.crashAfterFlush()
		r.Churn(10)
		r.trim("one")
		server := r.openOn(source.self, source.dir, source.crashAfterFlush())
		if sourceIsDamaged {
			server.databases.Current().Quarantine(db.Damaged("a block of the index of what is due"))
		}
		r.Churn(10)
		r.trim("two")
		for range transfer.MaxPartitionsSent { // so that the copy does not end yet
			server.sender.Slots() <- struct{}{}
		}
		r.run(server)
		r.eventually("the source is out of service", func() bool { return server.progress.HeldUp() != nil })
		s = s.restartOn(snugDisk{outdated})
		r.eventually("a copy begins", func() bool { return s.Status().Copies > 0 })
		if kept := s.Dir.HasPrevious(); kept != sourceIsDamaged {
			t.Fatalf("the source is damaged: %v; the outdated database is kept: %v", sourceIsDamaged, kept)
		}
		for range transfer.MaxPartitionsSent {
			<-server.sender.Slots()
		}
		s.expectAll()
		r.eventually("the outdated database is cleared away", func() bool { return !s.Dir.HasPrevious() })
	}
}

func TestOfTwoDatabasesNeitherIsDeletedOnADoubtfulOffer(t *testing.T) {
	for _, ahead := range []string{"data", "previous"} {
		s := storedir.Dir{Files: vfs.NewMem(), Root: "/"}
		for _, on := range []storedir.Dir{s, {Files: s.Files, Root: "/", UsePrevious: true}} {
			at := logpos.Position{Index: 5, Term: 1}
			if on.Current() == "/"+ahead {
				at.Index++
			}
			if err := errors.Join(s.Files.MkdirAll(on.Current(), 0o700), on.WriteReceipt(at)); err != nil {
				t.Fatal(err)
			}
		}
		err := s.SetAside(time.Time{})
		further, _ := s.Receipt(s.Previous())
		other, _ := s.Receipt(s.Lost(time.Time{}))
		if err != nil || further.Index != 6 || other.Index != 5 {
			t.Errorf("with %s ahead, it keeps %v and %v: %v", ahead, further, other, err)
		}
	}
}
