package store

import (
	"bytes"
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
	"holdout/internal/store/checkpoint"
	"holdout/internal/store/db"
	"holdout/internal/store/lsm"
	"holdout/internal/store/transfer"
)

// salvageOf opens a stopped store's database as a damaged one, and reads it through. It is nil if that cannot be opened.
func (r *rig) salvageOf(s *running, disk vfs.FS) *db.Salvage {
	env := s.Environment
	env.Dir.Files = disk
	d, err := db.OpenCorrupt(env)
	if err != nil {
		return nil
	}
	defer d.Close(false)
	d.StartSalvage()
	r.workUntil("it has read itself through", func() bool { return d.Salvaged() != nil })
	return d.Salvaged()
}

// Release 1.3.0 lost the whole copy at 3 of these 80 places.
func TestABadBlockInTheStoresOwnStateCostsNoPartition(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		l := newLedger(t, 100, time.Hour)
		l.Churn(200)
		s := l.start("one/store-0")
		s.awaitFlushed(l.trade(50, 100))
		d := s.databases.Current()
		if err := d.Whitebox().Pebble().Compact(t.Context(), []byte{0}, []byte{255}, false); err != nil {
			t.Fatal(err)
		}
		table := slices.MaxFunc(d.Whitebox().Tables(), func(a, b lsm.Table) int { return int(a.Bytes) - int(b.Bytes) })
		disk := s.crash()
		var fatal, costly []int
		for place := range 80 {
			flip := func(b []byte) []byte { b[len(b)*place/80] ^= 1; return b }
			storetest.Rewrite(t, disk, disk.PathJoin(s.Dir.Current(), table.Name), flip)
			if found := l.salvageOf(s, disk); found == nil || found.Sound.Len() < cluster.Partitions/2 {
				fatal = append(fatal, place)
			} else if found.At.Index != l.Last() {
				t.Fatalf("with a bit flipped at place %d, it stands at %d and not at %d", place, found.At.Index, l.Last())
			} else if found.Sound.Len() < cluster.Partitions {
				costly = append(costly, place)
			}
			storetest.Rewrite(t, disk, disk.PathJoin(s.Dir.Current(), table.Name), flip)
		}
		if len(costly) == 0 || costly[0] < 3 {
			t.Errorf("the store's own state comes first, and yet partitions are lost with a bit flipped at %v eightieths of its table", costly)
		}
		if len(fatal) > 2 {
			t.Fatalf("the copy supplies little or nothing with a bit flipped at %v eightieths of its table", fatal)
		}
	})
}

// A bad block that no partition needs, such as one of the index of what is due, is in the checkpoints too, so they are of no use.
func TestTheOnlyCopyIsMadeAgainFromItselfIfEveryPartitionIsSound(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		l := newLedger(t, 500, time.Hour)
		l.tuning.ReconstructAfter = l.tuning.CopyRetry
		l.work(5)
		s := l.start("one/store-0")
		s.awaitFlushed(l.Last())
		l.trim("one")
		l.work(2)
		s.await(l.Last())
		checkpoint.Of(s.databases.Current()).DiscardAll()
		s.databases.Current().Quarantine(db.Damaged("a block of the index of what is due"))
		l.work(2)
		l.eventually("it copies itself", func() bool { return s.Status().Copies > 0 })
		s.await(l.Last())
		l.expectSiteAt([]*running{s}, l.Last())
		l.eventually("the damaged database is cleared away", func() bool { return !s.Dir.HasPrevious() })
	})
}

// Every file of data has a bit flipped in one region after another. The store may refuse only if it cannot read some partition.
func TestTheOnlyCopyServesWheneverItCanReadEveryPartition(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		c := newOnlyCopy(t)
		c.tuning.ChecksumScanRest = time.Millisecond
		if err := c.disk.RemoveAll(c.disk.PathDir(c.checkpoint)); err != nil { // a real checkpoint would share the bad block
			t.Fatal(err)
		}
		files, mended := storetest.Contents(c.disk, c.data), 0
		for _, name := range slices.Sorted(maps.Keys(files)) {
			for place := 0; place < 4 && db.HoldsData(name); place++ {
				disk, at := c.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))}), (len(files[name])-1)*place/3
				storetest.Rewrite(t, disk, disk.PathJoin(c.data, name), func(b []byte) []byte { b = bytes.Clone(b); b[at] ^= 1; return b })
				if found := c.salvageOf(c.stopped, disk); found == nil || found.Sound != cluster.AllPartitions() {
					continue
				}
				t.Log(name, "has a bit flipped at", at)
				s := c.stopped.restartOn(disk)
				time.Sleep(time.Second) // for the checksum scan
				s.await(c.Last())
				c.expectSiteAt([]*running{s}, c.Last())
				mended += int(s.Status().Copies)
				s.crash()
			}
		}
		if mended == 0 {
			t.Fatal("no flipped bit made the store copy itself")
		}
	})
}

// startMove has the first store of a site follow some partitions of the second, which does not send them until resume is called.
func (l *ledger) startMove() (stores []*running, resume func()) {
	l.tuning.ReconstructAfter, l.tuning.Linger = l.tuning.CopyRetry, 20*time.Millisecond
	l.BeginTerm(3, 77)
	l.work(5)
	stores = l.startSite("two")
	for range transfer.MaxPartitionsSent {
		stores[1].sender.Slots() <- struct{}{}
	}
	l.workUntilCheckpoints(stores[0], 1)
	l.place(stores[0].self, cluster.AllPartitions(), stores...)
	l.eventually("the partitions are on their way", func() bool { l.work(1); return stores[0].databases.Current().DurablePartitions().Arriving.Len() > 0 })
	return stores, func() {
		for range transfer.MaxPartitionsSent {
			<-stores[1].sender.Slots()
		}
	}
}

// loseFile crashes a store, and starts it again without the files whose names contain a text, and with a log that has only what it had not flushed.
func (l *ledger) loseFile(s *running, text string) *running {
	disk := s.crashAfterFlush()
	l.trim("two")
	for name := range storetest.Contents(disk, s.Dir.Current()) {
		if strings.Contains(name, text) {
			storetest.Rewrite(l.T, disk, disk.PathJoin(s.Dir.Current(), name), removed)
		}
	}
	return s.restartOn(disk)
}

func TestTheOnlyCopyIsReconstructedWhileItReceivesPartitions(t *testing.T) {
	for _, lost := range []string{db.ManifestPrefix, ".sst", "accounts-", ".records"} {
		t.Run(lost, simtest.Subtest(func(t *testing.T) {
			l := newLedger(t, 500, time.Hour)
			stores, resume := l.startMove()
			had := stores[0].databases.Current().Served()
			stores[1].awaitFlushed(l.Last())
			s := l.loseFile(stores[0], lost)
			l.eventually("it serves what it had", func() bool { r := s.report(); return r.Serving && r.Serves == had })
			resume()
			s.awaitPlaced()
			s.expectAll()
			l.expect(s)
		}))
	}
}

func TestASourceKeepsAPartitionUntilTheReceiverCanLoseAFile(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		l := newLedger(t, 500, time.Hour)
		stores, resume := l.startMove()
		receiver, source := stores[0], stores[1]
		thaw := checkpoint.Of(receiver.databases.Current()).Freeze()
		resume()
		l.eventually("the partitions have been flushed", func() bool { l.work(1); return receiver.report().Durable == cluster.AllPartitions() })
		l.place(source.self, cluster.PartitionSet{}, stores...)
		l.work(50)
		kept := source.Status().Leaving
		if thaw(); kept == 0 {
			t.Fatal("the source has dropped partitions that are in no checkpoint of the receiver")
		}
		l.eventually("the source has dropped them", func() bool { l.work(1); return source.Status().Leaving == 0 })
		source.awaitFlushed(l.Last())
		receiver = l.loseFile(receiver, db.ManifestPrefix)
		receiver.awaitPlaced()
		receiver.expectAll()
		l.expect(receiver)
	})
}
