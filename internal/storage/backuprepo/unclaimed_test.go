package backuprepo

import (
	"testing"
	"time"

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
		if p := w.prune(PruneOptions{Now: time.Now(), Keep: 24 * time.Hour}); p.DataObjects != 1 {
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

func TestAPruneTellsTheNewestSnapshotOfFormat7FromAFailedBackup(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		w, snapshots := withoutReceipts(t)
		w.leaveFailedBackup()
		w.pruneWithout(snapshots[2], 24*time.Hour)
		known.Bug(t, "prune-without-a-receipt", "missing", w.verify())
	})
}
