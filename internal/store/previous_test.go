package store

import (
	"crypto/rand"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/engine"
	"holdout/internal/lab/simtest"
	"holdout/internal/lab/storetest"
	"holdout/internal/logpos"
	"holdout/internal/store/db"
	"holdout/internal/store/storedir"
	"holdout/internal/store/transfer"
)

// longEnoughToDelete is virtual time in which a store looks for successors many times.
const longEnoughToDelete = 3 * time.Second

// holdCopies keeps some stores from sending partitions, though they still offer them.
func holdCopies(sources ...*running) (release func()) {
	for _, s := range sources {
		for range transfer.MaxPartitionsSent {
			s.sender.Slots() <- struct{}{}
		}
	}
	return func() {
		for _, s := range sources {
			for range transfer.MaxPartitionsSent {
				<-s.sender.Slots()
			}
		}
	}
}

// leftToOperator returns the receipts of the databases that only an operator may delete.
func (s *running) leftToOperator() (receipts []logpos.Position) {
	names, _ := s.Dir.Files.List(s.dir)
	for _, name := range storedir.WithPrefix(names, "lost-") {
		at, _ := s.Dir.Receipt(s.Dir.Files.PathJoin(s.dir, name))
		receipts = append(receipts, at)
	}
	return receipts
}

// addMegabytes writes keys whose values cannot be compressed.
func (r *rig) addMegabytes(n int) logpos.Index {
	for i := range 50 * n {
		value := make([]byte, 20_000)
		rand.Read(value)
		r.Add(engine.Effect{Key: fmt.Appendf(nil, "%cbulk-%d-%d", engine.NamespaceKey, r.Last(), i), Value: value})
	}
	return r.Last()
}

// The layout takes half of a store's partitions away while it is down. During its rebuild their only other copy is lost.
func TestAPreviousDatabaseSuppliesThePartitionsThatNoOtherStoreHas(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := newRig(t)
		r.BeginTerm(3, 0x33)
		r.Churn(50)
		peers, s := r.startSite("two"), r.startSite("one")[0]
		disk := s.crashAfterFlush()
		r.trim("two")
		r.BeginTerm(4, 0x44)
		r.Churn(10)
		r.place(s.self, peers[0].owned(), peers...)
		r.trim("one")
		release := holdCopies(peers[0])
		s = s.restartOn(disk)
		r.eventually("a copy begins", func() bool { return s.Status().Copies > 0 })
		peers[1].crash()
		release()
		s.awaitPlaced()
		s = s.restartOn(s.crash())
		time.Sleep(longEnoughToDelete)
		if !s.Dir.HasPrevious() {
			t.Fatal("it has deleted the only copy of half the partitions")
		}
		r.start(peers[1].self).expectAll()
		s.expectAll()
		r.eventually("the previous database is deleted", func() bool { return !s.Dir.HasPrevious() })
	})
}

// The previous database has the higher index, but a forced recovery has given up its last writes.
func TestAPreviousDatabaseThatARecoveryGaveUpIsLeftToAnOperator(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := newRig(t)
		r.Churn(20)
		s := r.startSite("one")[0]
		disk := s.crashAfterFlush()
		sound := s.databases.Current().Applied().Position
		givenUp := logpos.Position{Term: sound.Term, Index: sound.Index + 5}
		previous := storedir.Dir{Files: disk, Root: s.dir, UsePrevious: true}
		if err := errors.Join(disk.MkdirAll(previous.Current(), 0o700), previous.WriteReceipt(givenUp)); err != nil {
			t.Fatal(err)
		}
		r.logs["one"].network.Close()
		clear(r.logs)
		r.recoverAt(sound)
		r.BeginTerm(r.cluster.Era.FirstTerm()+1, 0x11)
		r.Churn(20)
		release := holdCopies(r.startSite("two")...)
		r.trim("one")
		s = r.startOn(s.self, s.dir, disk)
		r.eventually("a copy begins", func() bool { return s.Status().Copies > 0 })
		if kept, _ := s.Dir.Receipt(s.Dir.Previous()); kept != sound {
			t.Fatalf("it keeps the database at %v, and not the sound one at %v", kept, sound)
		}
		release()
		s.expectAll()
		r.eventually("the outdated database is deleted", func() bool { return !s.Dir.HasPrevious() })
		if left := s.leftToOperator(); len(left) != 1 || left[0] != givenUp {
			t.Fatalf("it has left %v to the operator, and not %v", left, givenUp)
		}
	})
}

// fixedDisk has a small reserve, and as much free as the test says.
type fixedDisk struct {
	vfs.FS
	free atomic.Uint64
}

func newFixedDisk(files vfs.FS, free uint64) *fixedDisk {
	d := &fixedDisk{FS: files}
	d.free.Store(free)
	return d
}

// fixedDiskReserve is a tenth of a fixedDisk.
const fixedDiskReserve = 8 << 20

func (d *fixedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 10 * fixedDiskReserve, AvailBytes: d.free.Load()}, nil
}

// The two databases share their files, so deleting the previous one would gain nothing, however full the disk.
func TestACatchUpByDifferenceKeepsThePreviousDatabase(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := newRig(t)
		r.BeginTerm(3, 0x33)
		r.addMegabytes(8)
		peers, s := r.startSite("two"), r.startSite("one")[0]
		disk := newFixedDisk(s.crashAfterFlush(), fixedDiskReserve+4<<20)
		r.Churn(5)
		r.trim("one")
		release := holdCopies(peers...)
		s = s.restartOn(disk)
		r.eventually("it catches up by difference", func() bool { return s.Status().CatchUp.ByDifference })
		disk.free.Store(fixedDiskReserve)
		time.Sleep(longEnoughToDelete)
		if !s.Dir.HasPrevious() {
			t.Fatal("it has deleted its only whole database")
		}
		disk.free.Store(fixedDiskReserve + 4<<20)
		release()
		s.expectAll()
	})
}

func TestAWholeCopyTakesTheRoomOfThePreviousDatabaseOnlyWhenItMustAndMay(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := newRig(t)
		r.addMegabytes(8)
		peers, s := r.startSite("two"), r.startSite("one")[0]
		disk := newFixedDisk(s.crashAfterFlush(), fixedDiskReserve+4<<20)
		r.Churn(5)
		r.trim("one")
		holdCopies(peers...)
		s = s.restartOn(disk)
		r.eventually("a copy begins", func() bool { return s.Status().Copies > 0 })
		time.Sleep(longEnoughToDelete)
		peersDisk := peers[1].crashAfterFlush()
		disk.free.Store(fixedDiskReserve)
		time.Sleep(longEnoughToDelete)
		if !s.Dir.HasPrevious() {
			t.Fatal("it has deleted partitions that no other store in touch has")
		}
		peers[1].restartOn(peersDisk)
		r.eventually("it makes room", func() bool { return !s.Dir.HasPrevious() })
	})
}

// Without its receipt a database still tells its position. Without its MANIFEST as well it cannot, and may have any writes.
func TestADatabaseOfUnknownPositionIsNotDeleted(t *testing.T) {
	t.Parallel()
	for _, unknown := range []bool{false, true} {
		t.Run(fmt.Sprint("its MANIFEST is damaged: ", unknown), simtest.Subtest(func(t *testing.T) {
			r := newRig(t)
			r.Churn(20)
			r.startSite("two")
			s := r.startSite("one")[0]
			disk := s.crashAfterFlush()
			names, _ := disk.List(s.Dir.Current())
			harmed := []string{storedir.ReceiptFile}
			if unknown {
				harmed = append(harmed, storedir.WithPrefix(names, db.ManifestPrefix)...)
			}
			for _, name := range harmed {
				storetest.Rewrite(t, disk, disk.PathJoin(s.Dir.Current(), name), func(b []byte) []byte { b[0] ^= 1; return b })
			}
			r.Churn(5)
			r.trim("one")
			s = s.restartOn(disk)
			s.expectAll()
			r.eventually("no previous database is left", func() bool { return !s.Dir.HasPrevious() })
			if kept := len(s.leftToOperator()) > 0; kept != unknown {
				t.Fatalf("the old database is kept: %v", kept)
			}
		}))
	}
}

// The peers have the partitions on their disks and a higher index, but they lack this store's last writes.
func TestNoPartitionIsDroppedForACopyOfAnotherHistory(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := newRig(t)
		r.tuning.Linger = 0
		other := *r
		other.History = storetest.NewHistory()
		r.BeginTerm(3, 0x33)
		r.Churn(10)
		other.BeginTerm(4, 0x44)
		other.Churn(30)
		for _, peer := range other.startSite("two") {
			peer.awaitFlushed(other.Last())
		}
		s := r.startSite("one")[0]
		if s.quarantinePartition(t.Context(), 0, errOutvoted) == nil {
			t.Error("it has discarded a suspect partition")
		}
		r.place(s.self, partitionRange(0, 128), s)
		time.Sleep(longEnoughToDelete)
		if leaving := s.Status().Leaving; leaving != 128 {
			t.Errorf("it keeps %d of the 128 partitions that the layout has taken away", leaving)
		}
	})
}

// While the store is away, a term ends, and its only sources are then filled by copies.
func TestACopyCanProveTheHistoryFromBeforeItWasMade(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		a := newAbsence(t)
		a.trade(10, 20)
		a.leave()
		a.BeginTerm(4, 0x44)
		a.trade(2, 6)
		a.trim("three")
		copies := a.startSite("three")
		for i, s := range copies {
			copies[i] = s.restartOn(s.crashAfterFlush())
		}
		for _, s := range a.sources {
			s.crash()
		}
		a.sources = copies
		s := a.comeBack(a.disk)
		s.expectAll()
		a.eventually("the previous database is deleted", func() bool { return !s.Dir.HasPrevious() })
	})
}

// As above, but the copies have no lineage.
func TestThePreviousDatabaseIsDeletedIfOnlyTheLogRemembersItsTerm(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := newRig(t)
		s, _ := r.rebuildWithoutLineage(t)
		s.log.remembers.Store(true)
		r.eventually("the previous database is deleted", func() bool { return !s.Dir.HasPrevious() })
	})
}

// rebuildWithoutLineage leaves a store with a previous database whose term nobody remembers.
func (r *rig) rebuildWithoutLineage(t *testing.T) (s *running, copies []*running) {
	r.BeginTerm(3, 0x33)
	r.Churn(20)
	first, s := r.startSite("two"), r.startSite("one")[0]
	disk := s.crashAfterFlush()
	r.BeginTerm(4, 0x44)
	r.Churn(5)
	r.trim("three")
	copies = r.startSite("three")
	for _, source := range first {
		source.crash()
	}
	for _, c := range copies { // release 1.2.0 made them so
		records := c.databases.Current().Whitebox().Pebble()
		if err := errors.Join(records.DeleteRange([]byte("mterm"), []byte("mterm\xff"), pebble.NoSync), records.Flush()); err != nil {
			t.Fatal(err)
		}
		r.Churn(1)
		c.awaitFlushed(r.Last())
	}
	r.cluster = r.cluster.Clone()
	r.place(s.self, s.owned(), copies...)
	r.trim("one")
	s = s.restartOn(disk)
	s.expectAll()
	time.Sleep(longEnoughToDelete)
	if !s.Dir.HasPrevious() {
		t.Fatal("it is deleted without proof")
	}
	return s, copies
}

// The only source of a rebuild dies. A previous database has the partitions too, but from before the rebuild began.
func TestARebuildGoesBackToAnotherStoresPreviousDatabase(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := newRig(t)
		r.BeginTerm(3, 0x33)
		r.Churn(50)
		peers, s := r.startSite("two"), r.startSite("one")[0]
		disk := s.crashAfterFlush()
		r.trim("three")
		peers[1].await(r.Churn(10))
		holdCopies(peers[1])
		needy := r.start("three/store-2")
		r.eventually("its rebuild begins", func() bool { return needy.Status().Copies > 0 })

		r.place(s.self, peers[0].owned(), peers[0], peers[1], needy)
		r.trim("one")
		release := holdCopies(peers[0])
		s = s.restartOn(disk)
		r.eventually("a copy begins", func() bool { return s.Status().Copies > 0 })
		needysDisk := needy.crash() // or it would be served as by a last resort, before s is in service
		peers[1].crash()
		release()
		s.awaitPlaced()
		needy.restartOn(needysDisk).expectAll()
	})
}
