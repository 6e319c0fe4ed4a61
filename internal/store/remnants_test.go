package store

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/cluster"
	"holdout/internal/lab/simtest"
	"holdout/internal/store/checkpoint"
	"holdout/internal/store/db"
	"holdout/internal/store/storedir"
	"holdout/internal/wire"
)

func decided(winner, loser cluster.Process) cluster.Ruling {
	return cluster.Ruling{Trusted: []cluster.Process{winner}, Suspects: []cluster.Process{loser}}
}

func TestALoserReportsAPartitionUntilNoCrashOrRecoveryCanBringItBack(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const lost = 255
		r := newRig(t)
		r.tuning.Linger = 0
		r.cluster.SetRuling(lost, decided("one/store-0", "two/store-1"))
		r.Churn(50)
		r.startSite("one")
		s := r.startSite("two")[1]
		checkpoints := checkpoint.Of(s.databases.Current())
		r.eventually("it has a checkpoint", func() bool { return checkpoints.Count() > 0 })
		r.place(s.self, s.owned().Without(db.Only(lost)), s)
		r.eventually("it says that it has nothing of the partition", func() bool { return !s.report().Feed.Has(lost) })
		for _, past := range checkpoints.Ranges() {
			if past.Partitions.Has(lost) {
				t.Error("a checkpoint has it")
			}
		}
		if s.databases.Current().DurablePartitions().Held.Has(lost) {
			t.Error("a crash would bring it back")
		}
	})
}

// rebuildKeepingPrevious has site one's store rebuilt with half of its partitions. It must keep its previous database for the rest, whose other holder is down.
func (r *rig) rebuildKeepingPrevious() (rebuilt, down *running, downDisk *vfs.MemFS) {
	r.BeginTerm(3, 0x33)
	r.Churn(50)
	peers, s := r.startSite("two"), r.startSite("one")[0]
	disk := s.crashAfterFlush()
	r.Churn(10)
	r.place(s.self, peers[0].owned(), peers...)
	r.trim("one")
	release := holdCopies(peers[0])
	s = s.restartOn(disk)
	r.eventually("a copy begins", func() bool { return s.Status().Copies > 0 })
	peersDisk := peers[1].crashAfterFlush()
	release()
	s.awaitPlaced()
	return s, peers[1], peersDisk
}

func TestALoserGivesNoDigestWhileItsPreviousDatabaseHasTheLosingCopy(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := newRig(t)
		r.cluster.SetRuling(0, decided("two/store-0", "one/store-0"))
		r.cluster.SetRuling(255, decided("two/store-1", "one/store-0"))
		s, peer, peersDisk := r.rebuildKeepingPrevious()

		ask := &wire.Digest{At: r.Last(), Partitions: db.Only(0)}
		if _, err := s.digest(t.Context(), ask); err == nil || !strings.Contains(err.Error(), "earlier copy") {
			t.Errorf("a digest gets the error %v", err)
		}
		if !s.report().Feed.Has(255) {
			t.Error("it says that it has nothing of the partition that the layout took")
		}
		peer.restartOn(peersDisk)
		r.eventually("the previous database is deleted", func() bool { return !s.Dir.HasPrevious() })
		if _, err := s.digest(t.Context(), ask); err != nil || s.report().Feed.Has(255) {
			t.Errorf("the rulings cannot end: it reports %v, and a digest gets the error %v", s.report().Feed, err)
		}
	})
}

func TestAStoreThatNobodySuspectsReportsWhatItsPreviousDatabaseHas(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := newRig(t)
		s, _, _ := r.rebuildKeepingPrevious()
		if report := s.report(); report.Feed.Has(255) || !report.Remnants.Has(255) {
			t.Errorf("it follows %v, and reports remnants of %v", report.Feed, report.Remnants)
		}
	})
}

func TestAPreviousDatabaseOfUnknownHistoryDoesNotHoldUpARepairForEver(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := newRig(t)
		s, copies := r.rebuildWithoutLineage(t)
		r.cluster = r.cluster.Clone()
		r.cluster.SetRuling(0, decided(copies[0].self, s.self))
		r.place(s.self, s.owned(), append(copies, s)...)
		r.eventually("it gives the digest that ends the ruling", func() bool {
			_, err := s.digest(t.Context(), &wire.Digest{At: r.Last(), Partitions: db.Only(0)})
			return err == nil && !s.Dir.HasPrevious()
		})
		names, err := s.Dir.Files.List(s.Dir.Root)
		if !slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, storedir.LostPreviousSuffix) }) {
			t.Errorf("it was deleted without proof: the folder has %v (%v)", names, err)
		}
	})
}

func TestALoserKeepsAPreviousDatabaseThatMayHaveTheLastCopyOfAPartition(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := newRig(t)
		r.cluster.SetRuling(0, decided("two/store-0", "one/store-0"))
		s, _, _ := r.rebuildKeepingPrevious()
		time.Sleep(longEnoughToDelete)
		if _, offered := s.databases.Orphans(); !s.Dir.HasPrevious() || !offered.Has(255) {
			t.Errorf("it offers only %v from a previous database", offered)
		}
	})
}

func TestALosingCopyIsNoLastResort(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := newRig(t)
		r.cluster.SetRuling(0, decided("three/store-0", "one/store-0"))
		r.Churn(20)
		loser := r.startSite("one")[0]
		r.log("two")
		r.trim("two")
		r.strand(loser)
		needy := r.start("two/store-0")
		r.start("two/store-1").expectAll()
		time.Sleep(10 * time.Second)
		if needy.report().Serves.Has(0) {
			t.Fatal("a store that is not suspect serves the losing copy")
		}
		r.startSite("three")
		needy.expectAll()
	})
}
