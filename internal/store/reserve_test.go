package store

import (
	"crypto/rand"
	"errors"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/engine"
	"holdout/internal/lab/known"
	"holdout/internal/lab/simdisk"
	"holdout/internal/lab/simtest"
	"holdout/internal/lab/storetest"
	"holdout/internal/store/checkpoint"
	"holdout/internal/store/storedir"
)

type linklessDisk struct{ vfs.FS }

func (linklessDisk) Link(string, string) error { return syscall.EPERM }

func TestAStoreRefusesAFileSystemWithoutHardLinks(t *testing.T) {
	simtest.Run(t, testAStoreRefusesAFileSystemWithoutHardLinks)
}

func testAStoreRefusesAFileSystemWithoutHardLinks(t *testing.T) {
	r := newRig(t)
	r.Churn(20)
	s := r.start("two/store-0")
	disk := s.crashAfterFlush()
	server, err := open(r.config(s.self, s.dir), linklessDisk{disk}, r.tuning)
	if err == nil {
		r.run(server)
	}
	if !errors.Is(err, storedir.ErrNoHardLinks) {
		t.Fatalf("opening gives %v", err)
	}
	r.log("two").silent.Store(true)
	s.restartOn(disk).expectAll() // the refusal has left the data alone
}

// siteOnSmallDisks is two stores, each on a disk that counts its past, with some 15 MB of keys each.
type siteOnSmallDisks struct {
	*ledger
	stores    []*running
	disks     []*linkedDisk
	deletions []engine.Effect // of all those keys
}

// newSiteOnSmallDisks leaves each disk so many bytes free.
func newSiteOnSmallDisks(t *testing.T, free uint64) *siteOnSmallDisks {
	c := &siteOnSmallDisks{ledger: newLedger(t, 500, time.Hour)}
	for _, p := range c.cluster.Stores("two") {
		disk := &linkedDisk{FS: simdisk.New(), root: t.TempDir()}
		disk.capacity.Store(1 << 30)
		c.stores, c.disks = append(c.stores, c.startOn(p, disk.root, disk)), append(c.disks, disk)
	}
	for i := range 1000 {
		value := make([]byte, 30_000)
		rand.Read(value)
		c.deletions = append(c.deletions, engine.Effect{Key: storetest.Key(engine.NamespaceKey, 1e6+i)})
		c.Add(engine.Effect{Key: c.deletions[i].Key, Value: value})
	}
	c.idle(3 * checkpoint.IdleFlushes)
	for i, s := range c.stores {
		// Until then the redo log has a second copy of the keys, whose room would come free later.
		c.eventually("its disk holds little more than its keys", func() bool { c.idle(1); return c.disks[i].used() < 16<<20 })
		c.disks[i].capacity.Store(c.disks[i].used() + free)
		c.eventually("it is short of space", func() bool { return s.report().ShortOfSpace() })
	}
	return c
}

// idle lets the log's time go on for so many flushes.
func (c *siteOnSmallDisks) idle(flushes int) {
	for range 2 * flushes {
		c.Add()
		time.Sleep(c.tuning.FlushEvery / 2)
	}
}

func (c *siteOnSmallDisks) cutPower(i int) *vfs.MemFS {
	left := c.disks[i].FS.(*simdisk.FS).CrashClone(vfs.CrashCloneCfg{})
	if err := c.stores[i].stop(); err != nil {
		c.Fatal(err)
	}
	return left
}

// crashApart cuts one store's power, has the other delete some keys and go on for so many flushes,
// and then starts both again without their log.
func (c *siteOnSmallDisks) crashApart(deletions []engine.Effect, flushes int) {
	behind := c.cutPower(1)
	c.Add(deletions...)
	c.idle(flushes)
	ahead := c.cutPower(0)
	c.restartLog("two")
	c.stores[0], c.stores[1] = c.stores[0].restartOn(ahead), c.stores[1].restartOn(behind)
}

// crampedRoom is too little for writes, which need twice the data free, and enough for compactions.
const littleRoom = 28 << 20

func TestNearlyFullStoresThatCrashApartComeToOneState(t *testing.T) {
	t.Parallel()
	for name, apart := range map[string]struct{ deletions, flushes int }{
		"a few flushes, with deletions": {300, checkpoint.LowSpaceFlushes},
		"a long time, with none":        {0, 2 * checkpoint.StuckFlushes},
	} {
		t.Run(name, simtest.Subtest(func(t *testing.T) {
			c := newSiteOnSmallDisks(t, littleRoom)
			stood := c.work(2)
			c.idle(2 * checkpoint.StuckFlushes)
			c.crashApart(c.deletions[:apart.deletions], apart.flushes)
			end := c.recoverFrom(c.stores)
			if end < stood {
				t.Fatalf("they go back to index %d, though both had flushed %d", end, stood)
			}
			c.expectSiteAt(c.stores, end)
		}))
	}
}

func TestDeletionsMakeRoomWhileThePastIsKept(t *testing.T) {
	simtest.Run(t, testDeletionsMakeRoomWhileThePastIsKept)
}

func testDeletionsMakeRoomWhileThePastIsKept(t *testing.T) {
	c := newSiteOnSmallDisks(t, littleRoom)
	c.idle(2 * checkpoint.LowSpaceFlushes)
	c.Add(c.deletions[:500]...)
	c.eventually("both have room", func() bool {
		c.idle(1)
		for _, s := range c.stores {
			if _, _, ok := s.keeper.CommonIndex(t.Context(), s.databases.Current()); !ok {
				t.Fatal("a crash now would leave the stores no position in common")
			}
		}
		return !c.stores[0].report().ShortOfSpace() && !c.stores[1].report().ShortOfSpace()
	})
}

func TestDeletionsMakeRoomBesideANeighbourThatIsDown(t *testing.T) {
	simtest.Run(t, testDeletionsMakeRoomBesideANeighbourThatIsDown)
}

func testDeletionsMakeRoomBesideANeighbourThatIsDown(t *testing.T) {
	c := newSiteOnSmallDisks(t, littleRoom)
	c.idle(checkpoint.StuckFlushes)
	c.cutPower(1)
	c.Add(c.deletions[:300]...)
	c.eventually("it has room", func() bool { c.idle(1); return !c.stores[0].report().ShortOfSpace() })
}

// The disk cannot both free the deleted records and keep them for the neighbour's position.
func TestAStoreThatNeededTheRoomOfItsPastCanBeRecovered(t *testing.T) {
	simtest.Run(t, testAStoreThatNeededTheRoomOfItsPastCanBeRecovered)
}

func testAStoreThatNeededTheRoomOfItsPastCanBeRecovered(t *testing.T) {
	c := newSiteOnSmallDisks(t, littleRoom)
	c.log("two").fewVoters.Store(true)
	c.crashApart(c.deletions[:300], 2*checkpoint.StuckFlushes)
	c.expectSiteAt(c.stores, c.recoverFrom(c.stores))
}

func TestDeletionsMakeRoomAtTheLastSiteOnceTheNeighbourIsBack(t *testing.T) {
	simtest.Run(t, testDeletionsMakeRoomAtTheLastSiteOnceTheNeighbourIsBack)
}

func testDeletionsMakeRoomAtTheLastSiteOnceTheNeighbourIsBack(t *testing.T) {
	c := newSiteOnSmallDisks(t, littleRoom)
	c.log("two").fewVoters.Store(true)
	disk := c.cutPower(1)
	c.Add(c.deletions[:300]...)
	c.idle(2 * checkpoint.StuckFlushes)
	c.stores[1].restartOn(disk)
	c.eventually("it has room", func() bool { c.idle(1); return !c.stores[0].report().ShortOfSpace() })
}

// newLastSiteWithoutReserve has another program take half of what the first store's disk had free.
func newLastSiteWithoutReserve(t *testing.T) *siteOnSmallDisks {
	c := newSiteOnSmallDisks(t, littleRoom)
	c.log("two").fewVoters.Store(true)
	c.disks[0].capacity.Store(c.disks[0].used() + littleRoom/2)
	return c
}

func TestAStoreWhoseReserveWasTakenCanBeRecovered(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		c := newLastSiteWithoutReserve(t)
		c.crashApart(c.deletions[:300], 2*checkpoint.StuckFlushes)
		c.expectSiteAt(c.stores, c.recoverFrom(c.stores))
	})
}

func TestAStoreThatLongLacksItsReserveBeginsItsPastAgainOnceFewSitesVote(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		c := newSiteOnSmallDisks(t, littleRoom)
		c.fillFirstDisk()
		c.log("two").fewVoters.Store(true)
		c.disks[0].capacity.Store(c.disks[0].used() + littleRoom/2)
		c.idle(checkpoint.IdleFlushes)
		c.crashApart(c.deletions[:300], 2*checkpoint.StuckFlushes)
		c.expectSiteAt(c.stores, c.recoverFrom(c.stores))
	})
}

func TestDeletionsMakeRoomAtTheLastSiteWithoutTheReserve(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		c := newLastSiteWithoutReserve(t)
		c.idle(2 * checkpoint.StuckFlushes)
		c.Add(c.deletions[:800]...)
		c.eventually("it has room", func() bool { c.idle(1); return !c.stores[0].report().ShortOfSpace() })
	})
}

// fillFirstDisk leaves it too little for a flush, and waits until its store has given up its past.
func (c *siteOnSmallDisks) fillFirstDisk() {
	set := checkpoint.Of(c.stores[0].databases.Current())
	c.eventually("it has given up its past", func() bool {
		c.disks[0].capacity.Store(c.disks[0].used() + storedir.LeastFree/2)
		c.idle(1)
		return set.IsOutOfSpace() && len(set.List()) == 0
	})
}

// The disk was full, and then has room for a few flushes, but not for a checkpoint.
func TestAStoreWithNoRoomForACheckpointCanBeRecovered(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		c := newLastSiteWithoutReserve(t)
		c.fillFirstDisk()
		c.disks[0].capacity.Store(c.disks[0].used() + 3*storedir.LeastFree)
		c.crashApart(c.deletions[:10], 2*checkpoint.StuckFlushes)
		c.expectSiteAt(c.stores, c.recoverFrom(c.stores))
	})
}

func TestAStoreWithNoRoomForACheckpointStillFlushesWhatItsNeighbourHas(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		c := newLastSiteWithoutReserve(t)
		c.fillFirstDisk()
		c.disks[0].capacity.Store(c.disks[0].used() + 3*storedir.LeastFree)
		c.idle(2)
		c.Add(c.deletions[:10]...)
		deleted := c.Last()
		c.eventually("it has flushed the deletions", func() bool { c.idle(1); return c.stores[0].report().Flushed >= deleted })
	})
}

func TestAStoreThatHasLostItsPastCanBeRecovered(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		l := newLedger(t, 500, time.Hour)
		l.work(5)
		stores := l.startSite("two")
		behind := stores[1].crashAfterFlush()
		l.work(5)
		ahead := stores[0].crashAfterFlush()
		if err := ahead.RemoveAll(ahead.PathJoin(stores[0].Dir.Current(), storedir.CheckpointsDir)); err != nil {
			t.Fatal(err)
		}
		l.restartLog("two")
		stores[0], stores[1] = stores[0].restartOn(ahead), stores[1].restartOn(behind)
		var seen error
		if _, shares := l.plan(stores); shares == nil {
			seen = errors.New("two intact stores have no position in common")
		}
		known.Bug(t, "no-common-position", "no position in common", seen)
	})
}
