package backuprepo

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/lab/simtest"
	"holdout/internal/logpos"
)

// withoutReceipts has three full snapshots as format 7 leaves them, an hour apart. It needs virtual time.
func withoutReceipts(t *testing.T) (w *world, snapshots []*Manifest) {
	w = newWorld(t)
	for range 3 {
		w.now = time.Now()
		w.advance(5)
		time.Sleep(time.Minute)
		snapshots = append(snapshots, w.snapshotInFormat7(DraftOptions{Full: true}))
		time.Sleep(time.Hour)
	}
	return w, snapshots
}

// expectNothingGoes prunes a repository that is not known to have every receipt.
func (w *world) expectNothingGoes(keep time.Duration) {
	w.t.Helper()
	before := w.bucket.Names("")
	_, err := w.keyless(w.bucket).Prune(w.t.Context(), PruneOptions{Now: time.Now(), Keep: keep})
	if expectError(w.t, err, "nothing is pruned", "--none-missing"); !slices.Equal(before, w.bucket.Names("")) {
		w.t.Error("it has changed the repository")
	}
}

// expectSpared prunes while a manifest is missing, and then puts that back.
func (w *world) expectSpared(m *Manifest, keeps ...time.Duration) {
	w.t.Helper()
	manifest, err := w.bucket.Get(w.t.Context(), m.name())
	must(w.t, err)
	must(w.t, w.bucket.Delete(w.t.Context(), m.name()))
	for _, keep := range keeps {
		w.expectNothingGoes(keep)
	}
	must(w.t, w.bucket.Put(w.t.Context(), m.name(), manifest))
	must(w.t, w.verify())
	w.acceptsUnproven = true
	w.expectRestore(m.ID, m.Index)
}

func (w *world) isMarked() bool { return slices.Contains(w.bucket.Names(""), receiptsComplete) }

// leaveFailedBackup writes what a backup of format 7 leaves if it fails after its first partition.
func (w *world) leaveFailedBackup() {
	id := newID()
	must(w.t, w.bucket.Put(w.t.Context(), dataDir+"000/"+id+"-0", []byte("data")))
	must(w.t, w.bucket.Put(w.t.Context(), finishedName(id, 0), nil))
}

func TestAPruneSparesASnapshotWithNeitherManifestNorReceipt(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		w, snapshots := withoutReceipts(t)
		for _, m := range snapshots {
			w.expectSpared(m, 0, 90*time.Minute, 35*day)
		}
		w.leaveFailedBackup()
		w.expectSpared(snapshots[2], 0, day)
		time.Sleep(2 * day)
		w.expectSpared(snapshots[2], 0, day)
		w.begin(DraftOptions{Full: true}, 1)
		w.expectNothingGoes(0)
	})
}

// A copy may have left the receipts out, and release 1.3.0 went on if it could not write one.
func TestAPruneSparesAMissingSnapshotOfFormat8IfOthersLackTheirReceipts(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		w := newWorld(t)
		var snapshots []*Manifest
		for range 4 {
			w.advanceLater()
			snapshots = append(snapshots, w.snapshot(DraftOptions{Full: true}))
		}
		w.dropReceipts()
		w.expectSpared(snapshots[3], 0, 90*time.Minute)
		w.expectSpared(snapshots[2], 90*time.Minute)
		must(t, w.keyless(w.bucket).putReceipt(t.Context(), snapshots[1].Snapshot))
		w.expectSpared(snapshots[2], 90*time.Minute)
	})
}

func TestTheOperatorsWordAllowsASinglePruneBeforeFormat8(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		w, _ := withoutReceipts(t)
		w.leaveFailedBackup()
		w.expectNothingGoes(day)
		if p := w.prune(PruneOptions{Now: time.Now(), Keep: day, NoneMissing: true}); p.DataObjects != 1 {
			t.Errorf("after a failed backup, it gives %+v", p)
		}
		for _, keep := range []time.Duration{30 * time.Minute, 0} {
			w.expectNothingGoes(keep)
			if p := w.prune(PruneOptions{Now: time.Now(), Keep: keep, NoneMissing: true}); p.Snapshots != 1 || p.DataObjects == 0 || p.Segments == 0 {
				t.Errorf("keeping %v, it gives %+v", keep, p)
			}
		}
		if names := w.bucket.Names(receiptsDir); names != nil { // a prune of release 1.2.0 would leave them without their manifests
			t.Errorf("it has written %v", names)
		}
		must(t, w.verify())
	})
}

func TestTheOperatorsWordIsNeededOnlyOnceAfterTheUpgrade(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		w, snapshots := withoutReceipts(t)
		w.advanceLater()
		w.snapshot(DraftOptions{})
		w.prune(PruneOptions{Now: time.Now(), Keep: day, NoneMissing: true, DryRun: true})
		w.expectNothingGoes(day)
		w.prune(PruneOptions{Now: time.Now(), Keep: day, NoneMissing: true})
		w.leaveFailedBackup()
		if p := w.prune(PruneOptions{Now: time.Now(), Keep: day}); p.DataObjects != 1 {
			t.Errorf("it gives %+v", p)
		}
		must(t, w.bucket.Delete(t.Context(), snapshots[1].name()))
		_, err := w.keyless(w.bucket).Prune(t.Context(), PruneOptions{Now: time.Now(), Keep: day})
		expectError(t, err, "nothing is pruned", snapshots[1].name())
	})
}

func TestARepositoryThatTakesNoReceiptsIsPrunedButNotMarked(t *testing.T) {
	w := newWorld(t)
	for range 2 {
		w.advance(5)
		w.snapshot(DraftOptions{Full: true})
	}
	w.dropReceipts()
	p, err := w.keyless(w.refusingReceipts()).Prune(t.Context(), PruneOptions{Now: w.now, NoneMissing: true})
	if expectError(t, err, "was deleted", "quota"); p.DataObjects == 0 || len(w.bucket.Names(snapshotsDir)) != 1 || w.isMarked() {
		t.Errorf("it gives %+v, and leaves %v", p, w.bucket.Names(receiptsDir))
	}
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

func TestAMissingSnapshotOfFormat7IsSparedIfAllTheOthersHaveReceipts(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		w := newWorld(t)
		w.advanceLater()
		m := w.snapshotInFormat7(DraftOptions{})
		w.advanceLater()
		w.snapshot(DraftOptions{Full: true})
		w.expectSpared(m, day)
	})
}

func TestAFailedBackupsDataGoesOnceASnapshotOfFormat8IsOldEnough(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		w, _ := withoutReceipts(t)
		w.leaveFailedBackup()
		w.advanceLater()
		w.snapshot(DraftOptions{})
		w.leaveFailedBackup()
		if p := w.prune(PruneOptions{Now: time.Now()}); p.Snapshots != 3 || p.DataObjects == 0 || !w.isMarked() {
			t.Errorf("it gives %+v", p)
		}
		must(t, w.verify())
	})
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
		if p := w.prune(PruneOptions{Now: time.Now(), Keep: 24 * time.Hour}); p.DataObjects != 1 {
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
		first := w.snapshot(DraftOptions{})
		slow := w.begin(DraftOptions{}, 0)
		marker, err := w.bucket.Get(t.Context(), markerName(slow.ID))
		must(t, err)
		must(t, w.bucket.Delete(t.Context(), markerName(slow.ID)))
		w.run()
		full := w.snapshot(DraftOptions{Full: true})
		data := w.bucket.Names(dataDir)

		w.run()
		must(t, w.bucket.Put(t.Context(), markerName(slow.ID), marker))
		must(t, w.save(t.Context(), slow.repository, slow, w.Last().Moment, cluster.Partitions))
		m, err := slow.Commit(t.Context(), w.Last().Moment, logpos.History{}, false)
		must(t, err)
		if w.rewriteInFormat7(first, full, m); !slices.Equal(data, w.bucket.Names(dataDir)) {
			t.Fatal("the snapshot has data of its own")
		}
		control := w.fork(t)
		control.acceptsUnproven = true
		control.prune(PruneOptions{Now: time.Now(), NoneMissing: true})
		control.expectRestore(m.ID, m.Index)
		w.expectSpared(m, 0)
	})
}

func TestAPruneSaysHowToGetPastADamagedOldManifestOfFormat7(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		w, snapshots := withoutReceipts(t)
		must(t, w.bucket.Put(t.Context(), snapshots[0].name(), []byte("{")))
		w.expectNothingGoes(0)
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
		if p := w.prune(PruneOptions{Now: time.Now(), Keep: 35 * day}); p.DataObjects != 1 {
			t.Errorf("it gives %+v", p)
		}
	})
}
