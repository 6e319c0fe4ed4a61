package backuprepo

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/lab/known"
	"holdout/internal/lab/simtest"
)

// withoutReceipts has three full snapshots as format 7 leaves them, an hour apart. It needs virtual time.
func withoutReceipts(t *testing.T) (w *world, snapshots []*Manifest) {
	w = newWorld(t)
	for range 3 {
		w.now = time.Now()
		w.advance(5)
		time.Sleep(time.Minute)
		m := w.snapshot(DraftOptions{Full: true})
		must(t, w.bucket.Delete(t.Context(), m.receiptName()))
		snapshots = append(snapshots, m)
		time.Sleep(time.Hour)
	}
	return w, snapshots
}

// pruneWithout prunes while a manifest is missing, and then puts that back.
func (w *world) pruneWithout(m *Manifest, keep time.Duration) Pruned {
	manifest, err := w.bucket.Get(w.t.Context(), m.name())
	must(w.t, err)
	must(w.t, w.bucket.Delete(w.t.Context(), m.name()))
	pruned := w.prune(PruneOptions{Now: time.Now(), Keep: keep})
	must(w.t, w.bucket.Put(w.t.Context(), m.name(), manifest))
	return pruned
}

// leaveFailedBackup writes what a backup of format 7 leaves if it fails after its first partition.
func (w *world) leaveFailedBackup() {
	id := newID()
	must(w.t, w.bucket.Put(w.t.Context(), dataDir+"000/"+id+"-0", []byte("data")))
	must(w.t, w.bucket.Put(w.t.Context(), finishedName(id, 0), nil))
}

func TestAPruneSparesASnapshotWithNeitherManifestNorReceipt(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		whole, snapshots := withoutReceipts(t)
		for i, m := range snapshots {
			for _, keep := range []time.Duration{90 * time.Minute, 35 * 24 * time.Hour} {
				w := whole.fork(t)
				if p := w.pruneWithout(m, keep); p.DataObjects+p.Segments != 0 {
					t.Errorf("without manifest %d, a prune that keeps %v gives %+v", i, keep, p)
				}
				must(t, w.verify())
			}
		}
	})
}

func TestAPruneStillFreesRoomWithoutReceipts(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		w, _ := withoutReceipts(t)
		w.leaveFailedBackup()
		if p := w.prune(PruneOptions{Now: time.Now(), Keep: 24 * time.Hour}); p.DataObjects != 0 || p.Unclaimed != 1 || p.UnclaimedBytes != 4 {
			t.Errorf("without the operator's word, it gives %+v", p)
		}
		if p := w.prune(PruneOptions{Now: time.Now(), Keep: 24 * time.Hour, NoneMissing: true}); p.DataObjects != 1 {
			t.Errorf("after a failed backup, it gives %+v", p)
		}
		for _, keep := range []time.Duration{30 * time.Minute, 0} {
			if p := w.prune(PruneOptions{Now: time.Now(), Keep: keep}); p.Snapshots != 1 || p.DataObjects == 0 || p.Segments == 0 {
				t.Errorf("keeping %v, it gives %+v", keep, p)
			}
		}
		must(t, w.verify())
	})
}

func (w *world) dropReceipts() {
	for _, name := range w.bucket.Names(receiptsDir) {
		must(w.t, w.bucket.Delete(w.t.Context(), name))
	}
}

// advanceLater adds entries after an hour, by the clocks of both the cluster and the storage.
func (w *world) advanceLater() {
	time.Sleep(time.Hour)
	w.now = time.Now()
	w.advance(5)
	time.Sleep(time.Minute)
}

// expectSpared prunes twice without a manifest, since the first prune removes the traces of a failed backup.
func (w *world) expectSpared(m *Manifest, keeps ...time.Duration) {
	w.t.Helper()
	for _, keep := range keeps {
		w := w.fork(w.t)
		w.pruneWithout(m, keep)
		w.pruneWithout(m, keep)
		must(w.t, w.verify())
		w.expectRestore(m.ID, m.Index)
	}
}

func TestAPruneTellsTheNewestSnapshotOfFormat7FromAFailedBackup(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		w, snapshots := withoutReceipts(t)
		w.leaveFailedBackup()
		w.expectSpared(snapshots[2], 24*time.Hour, 0)
	})
}

func TestAMissingSnapshotOfFormat7IsSpared(t *testing.T) {
	t.Run("however old it is", simtest.Subtest(func(t *testing.T) {
		w, snapshots := withoutReceipts(t)
		time.Sleep(48 * time.Hour)
		w.expectSpared(snapshots[2], 24*time.Hour, 0)
	}))
	t.Run("if the storage's clock is behind", simtest.Subtest(func(t *testing.T) {
		w := newWorld(t)
		w.now = time.Now().AddDate(0, 0, 1)
		w.advance(5)
		w.snapshot(DraftOptions{})
		time.Sleep(time.Hour)
		w.advance(5)
		m := w.snapshot(DraftOptions{Full: true})
		w.dropReceipts()
		time.Sleep(48 * time.Hour)
		w.expectSpared(m, 0)
	}))
	t.Run("if all the others have receipts", simtest.Subtest(func(t *testing.T) {
		w := newWorld(t)
		w.advanceLater()
		m := w.snapshot(DraftOptions{})
		w.dropReceipts()
		w.advanceLater()
		between := w.Last().Index
		w.advanceLater()
		w.snapshot(DraftOptions{Full: true})
		w.expectSpared(m, 24*time.Hour)
		w.pruneWithout(m, 24*time.Hour)
		w.expectRestore(w.timeAt(between), between)
	}))
	t.Run("if it was begun before the oldest", simtest.Subtest(func(t *testing.T) {
		w := newWorld(t)
		w.advanceLater()
		slow := w.begin(DraftOptions{Full: true}, cluster.Partitions)
		w.advanceLater()
		w.snapshot(DraftOptions{Full: true})
		w.advanceLater()
		must(t, w.save(t.Context(), slow.repository, slow, w.Last().Moment, cluster.Partitions))
		m, err := slow.Commit(t.Context(), w.Last().Moment, false)
		must(t, err)
		w.dropReceipts()
		w.expectSpared(m, 0)
	}))
}

func TestAFailedBackupsDataGoesOnceASnapshotOfFormat8IsOldEnough(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		w, _ := withoutReceipts(t)
		w.leaveFailedBackup()
		w.advanceLater()
		w.snapshot(DraftOptions{})
		w.leaveFailedBackup()
		if p := w.prune(PruneOptions{Now: time.Now()}); p.Snapshots != 3 || p.DataObjects == 0 || p.Unclaimed != 0 {
			t.Errorf("it gives %+v", p)
		}
		must(t, w.verify())
	})
}

func TestAPruneThatCanFreeNoDataOfFormat7DeletesNoSnapshot(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		whole, snapshots := withoutReceipts(t)
		for _, running := range []bool{false, true} {
			w := whole.fork(t)
			if running {
				w.begin(DraftOptions{Full: true}, 1)
			} else {
				w.leaveFailedBackup()
			}
			before := w.bucket.Names("")
			p := w.prune(PruneOptions{Now: time.Now()})
			if p.Snapshots != 0 || p.Withheld != 2 || p.Deferred != running || p.Oldest.ID != snapshots[0].ID || !slices.Equal(before, w.bucket.Names("")) {
				t.Errorf("with a backup for which running is %v, it gives %+v", running, p)
			}
		}
	})
}

func TestAMissingSnapshotOfFormat7IsSparedWhateverTheObjectsTimes(t *testing.T) {
	for _, full := range []bool{true, false} { // an incremental one builds on a snapshot that is to go
		t.Run(fmt.Sprint("beside two others, full is ", full), simtest.Subtest(func(t *testing.T) {
			w := newWorld(t)
			w.advanceLater()
			w.snapshot(DraftOptions{})
			w.advanceLater()
			slow := w.begin(DraftOptions{Full: full}, cluster.Partitions)
			marker, err := w.bucket.Get(t.Context(), markerName(slow.ID))
			must(t, err)
			must(t, w.bucket.Delete(t.Context(), markerName(slow.ID))) // so that the others leave it alone, as a full one of release 1.2.0 does
			w.advanceLater()
			w.snapshot(DraftOptions{Full: true})
			w.advanceLater()
			w.snapshot(DraftOptions{Full: true})
			w.advanceLater()
			must(t, w.bucket.Put(t.Context(), markerName(slow.ID), marker))
			must(t, w.save(t.Context(), slow.repository, slow, w.Last().Moment, cluster.Partitions))
			m, err := slow.Commit(t.Context(), w.Last().Moment, false)
			must(t, err)
			w.dropReceipts()
			w.expectSpared(m, 30*time.Minute, 90*time.Minute)
		}))
	}
	t.Run("in a copy that got its data last", simtest.Subtest(func(t *testing.T) {
		w := newWorld(t)
		w.advanceLater()
		m := w.snapshot(DraftOptions{})
		w.dropReceipts()
		w.advanceLater()
		w.snapshot(DraftOptions{Full: true})
		time.Sleep(time.Hour)
		for _, name := range w.bucket.Names(dataDir) {
			w.alter(name, func([]byte) {})
		}
		w.expectSpared(m, 24*time.Hour)
	}))
}

func TestADamagedSnapshotDoesNotReplaceAMissingOne(t *testing.T) {
	for _, receipts := range []bool{true, false} {
		t.Run(fmt.Sprint("receipts is ", receipts), simtest.Subtest(func(t *testing.T) {
			w := newWorld(t)
			w.advanceLater()
			older := w.snapshot(DraftOptions{})
			w.advanceLater()
			name := w.snapshot(DraftOptions{Full: true}).pieces(cluster.AllPartitions())[0].name
			w.alter(name, flipABit)
			must(t, w.bucket.Delete(t.Context(), older.name()))
			if !receipts {
				w.dropReceipts()
			}
			before := w.bucket.Names("")
			_, err := w.keyless(w.bucket).Prune(t.Context(), PruneOptions{Now: time.Now()})
			if expectError(t, err, name, "damaged"); !slices.Equal(before, w.bucket.Names("")) {
				t.Error("it has deleted something")
			}
		}))
	}
}

func TestAFailedBackupsDataGoesAtOnceFromAYoungRepositoryOfFormat8(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		w := newWorld(t)
		w.advanceLater()
		w.snapshot(DraftOptions{})
		w.advanceLater()
		w.leaveFailedBackup()
		if p := w.prune(PruneOptions{Now: time.Now(), Keep: 24 * time.Hour}); p.DataObjects != 1 || p.Unclaimed != 0 {
			t.Errorf("it gives %+v", p)
		}
	})
}

// Release 1.2.0 lets an incremental backup go on beside a full one. If nothing has changed since its base, it writes only its manifest.
func TestAMissingSnapshotOfFormat7WithNoDataOfItsOwnIsSpared(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		w := newWorld(t)
		w.run("OPEN a 100")
		w.run("SET k v")
		w.snapshot(DraftOptions{})
		slow := w.begin(DraftOptions{}, 0)
		marker, err := w.bucket.Get(t.Context(), markerName(slow.ID))
		must(t, err)
		must(t, w.bucket.Delete(t.Context(), markerName(slow.ID)))
		w.run()
		w.snapshot(DraftOptions{Full: true})
		w.dropReceipts()
		neverTaken := w.bucket.Names("")

		w.run()
		must(t, w.bucket.Put(t.Context(), markerName(slow.ID), marker))
		must(t, w.save(t.Context(), slow.repository, slow, w.Last().Moment, cluster.Partitions))
		m, err := slow.Commit(t.Context(), w.Last().Moment, false)
		must(t, err)
		w.dropReceipts()
		if !slices.Equal(neverTaken, slices.DeleteFunc(w.bucket.Names(""), func(name string) bool { return name == m.name() })) {
			t.Fatal("the snapshot has left more than its manifest")
		}
		control := w.fork(t)
		control.prune(PruneOptions{Now: time.Now()})
		control.expectRestore(m.ID, m.Index)

		w.pruneWithout(m, 0)
		_, _, err = w.restore(m.ID)
		known.Bug(t, "prune-misses-a-snapshot-without-data", errMissing.Error(), err)
	})
}

func TestAPruneSaysHowToGetPastADamagedOldManifestOfFormat7(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		w, snapshots := withoutReceipts(t)
		must(t, w.bucket.Put(t.Context(), snapshots[0].name(), []byte("{")))
		_, err := w.keyless(w.bucket).Prune(t.Context(), PruneOptions{Now: time.Now()})
		expectError(t, err, snapshots[0].name(), "--none-missing")
		if p := w.prune(PruneOptions{Now: time.Now(), NoneMissing: true}); p.Snapshots != 2 {
			t.Errorf("with the operator's word, it gives %+v", p)
		}
		must(t, w.verify())
	})
}

func TestAFailedBackupsDataGoesFromARepositoryOfFormat8AfterALongerKeep(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		w := newWorld(t)
		for range 2 {
			w.advanceLater()
			w.snapshot(DraftOptions{Full: true})
		}
		w.prune(PruneOptions{Now: time.Now()})
		w.leaveFailedBackup()
		var seen error
		if p := w.prune(PruneOptions{Now: time.Now(), Keep: 35 * day}); p.Unclaimed > 0 {
			seen = fmt.Errorf("it frees nothing: %+v", p)
		}
		known.Bug(t, "prune-doubts-too-often", "frees nothing", seen)
	})
}
