package backup

import (
	"errors"
	"io"
	"math"
	"strings"
	"sync"
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/format"
	"holdout/internal/lab/backuptest"
	"holdout/internal/lab/simtest"
	"holdout/internal/logpos"
	"holdout/internal/storage/backupfile"
	"holdout/internal/storage/backuprepo"
)

func TestASnapshotGoesOnAtAnotherSiteAfterAStoreHasRestarted(t *testing.T) {
	simtest.Run(t, testASnapshotGoesOnAtAnotherSiteAfterAStoreHasRestarted)
}

func testASnapshotGoesOnAtAnotherSiteAfterAStoreHasRestarted(t *testing.T) {
	exports := 0
	f := pretend(t, func(p cluster.Process, doing string) error {
		if p == "dal/store-1" && doing == "export" {
			if exports++; exports > 10 {
				return errors.New("it has restarted")
			}
		}
		return nil
	})
	r := f.repository(t)
	_, _, err := Snapshot(t.Context(), f.client, r, SnapshotOptions{Options: Options{Log: io.Discard}})
	if err == nil {
		_, err = r.Verify(t.Context(), true)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if err != nil || !f.read["dal"] || !f.read["chi"] || f.read["ash"] {
		t.Errorf("it read %v, and gave %v", f.read, err)
	}
}

// The count is shown as progress, and a snapshot whose passes save nothing is given up.
func TestAPassCountsItsPartitions(t *testing.T) { simtest.Run(t, testAPassCountsItsPartitions) }

func testAPassCountsItsPartitions(t *testing.T) {
	f := pretend(t, func(cluster.Process, string) error { return nil })
	s := &snapshotting{SnapshotOptions: SnapshotOptions{Options: Options{Log: io.Discard}}, client: f.client, repository: f.repository(t)}
	var err error
	if s.draft, err = s.repository.Begin(t.Context(), backuprepo.DraftOptions{}); err == nil {
		_, err = s.run(t.Context())
	}
	if err != nil || s.saved.Load() != cluster.Partitions {
		t.Errorf("it counted %d partitions, and gave %v", s.saved.Load(), err)
	}
}

func (f *pretence) repository(t *testing.T) *backuprepo.Repository {
	repository, err := backuprepo.Create(t.Context(), backuptest.NewBucket(), f.client.Cluster, cluster.Backup{URL: "/memory", Unencrypted: true})
	if err != nil {
		t.Fatal(err)
	}
	return repository
}

func TestASnapshotBuildsOnlyOnItsOwnHistory(t *testing.T) {
	simtest.Run(t, testASnapshotBuildsOnlyOnItsOwnHistory)
}

// pretendedHistory is the leader's, once it has released the position that the stores are pinned at. Its term 2 ended at index 20.
var pretendedHistory = logpos.History{
	End:   logpos.Position{Term: term, Index: released + pinAttempts*pinLead},
	Terms: logpos.Lineage{{Term: 2, Mark: 102, First: 1, Last: 20}, {Term: term, First: 21, Last: 21}},
}

func testASnapshotBuildsOnlyOnItsOwnHistory(t *testing.T) {
	f := pretend(t, func(cluster.Process, string) error { return nil })
	// buildsOn takes a snapshot after one at another position, which has a layer of history.
	buildsOn := func(at logpos.Position) (bool, error) {
		ctx, r := t.Context(), f.repository(t)
		moment := backupfile.Moment{Format: format.Newest, Term: at.Term, Index: at.Index, Mark: at.Mark}
		draft, err := r.Begin(ctx, backuprepo.DraftOptions{})
		for p := range cluster.AllPartitions().All() {
			saved, writing := r.WritePart(ctx, backuprepo.PartOrder{Partition: p}, moment, func(_ engine.Times, visit backupfile.Visitor) error {
				return visit([]byte("kx"), []byte("made up"))
			})
			if err = errors.Join(err, writing); err != nil {
				t.Fatal(err)
			}
			saved.Part.History, saved.Part.State = saved.Part.State, nil
			saved.Part.History[0].Lapses = math.MaxInt64
			err = draft.Add(ctx, p, saved)
		}
		if _, err := draft.Commit(ctx, moment, logpos.History{}, false); err != nil {
			t.Fatal(err)
		}
		m, _, err := Snapshot(ctx, f.client, r, SnapshotOptions{Options: Options{Log: io.Discard}})
		return err == nil && len(m.Parts[0].History) > 0, err
	}
	for at, want := range map[logpos.Position]bool{
		{Term: 2, Index: 9, Mark: 102}:  true,
		{Term: 2, Index: 9, Mark: 7}:    false,
		{Term: 2, Index: 30, Mark: 102}: false, // the cluster has gone back to disks on which that term had not come so far
	} {
		if got, err := buildsOn(at); got != want || err != nil {
			t.Errorf("%v with the mark %d gives %v, %v", at, at.Mark, got, err)
		}
	}
	if _, err := buildsOn(logpos.Position{Term: 2, Index: released + 1, Mark: 102}); err == nil || !strings.Contains(err.Error(), "new location") {
		t.Errorf("a backup from beyond the end of the log gives %v", err)
	}
}

func TestABackupThatAFullOneDisplacesBeginsAnew(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		var r *backuprepo.Repository
		beginFull := sync.OnceValue(func() error {
			_, err := r.Begin(t.Context(), backuprepo.DraftOptions{Full: true})
			return err
		})
		f := pretend(t, func(cluster.Process, string) error { return beginFull() })
		r = f.repository(t)
		var said strings.Builder
		if _, _, err := Snapshot(t.Context(), f.client, r, SnapshotOptions{Options: Options{Log: &said}}); err != nil || !strings.Contains(said.String(), "Beginning anew") {
			t.Errorf("it gave %v, and said: %s", err, &said)
		}
	})
}

// Such a snapshot would seem to lead into the old archive, and a restore of the newest moment would pass over it.
func TestNoSnapshotIsAddedBeforeTheEndOfAnotherLogsArchive(t *testing.T) {
	simtest.Run(t, testNoSnapshotIsAddedBeforeTheEndOfAnotherLogsArchive)
}

func testNoSnapshotIsAddedBeforeTheEndOfAnotherLogsArchive(t *testing.T) {
	f := pretend(t, func(cluster.Process, string) error { return nil })
	r, old := f.repository(t), backuptest.NewHistory()
	for old.Last().Index < 100*released {
		old.Run(time.Unix(900_000_000, 0))
	}
	run := backuprepo.Run{After: old.Entries[old.Last().Index-1].Position(), Entries: []backuprepo.Entry{{Position: old.Last().Position(), Data: old.Last().Data}}}
	if _, err := r.WriteSegment(t.Context(), 0, "ash", true, run); err != nil {
		t.Fatal(err)
	}
	_, _, err := Snapshot(t.Context(), f.client, r, SnapshotOptions{Options: Options{Log: io.Discard}, Full: true})
	if err == nil || !strings.Contains(err.Error(), "new location") {
		t.Errorf("the backup gave %v", err)
	}
}

func TestASiteThatIsAwayIsWaitedForThoughTheOthersAreUnfit(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		f := pretend(t, func(cluster.Process, string) error { return nil })
		f.empty = "ash"
		unfit := map[string]error{"chi": errMisconfigured, "dal": errMisconfigured}
		if _, err := pinSource(t.Context(), f.client, Options{Leaderless: true, Log: io.Discard, unfit: unfit}); err == nil || hopeless(err) {
			t.Errorf("it gives %v", err)
		}
	})
}

func TestEverySiteIsTriedHoweverSlowlyTheOthersFail(t *testing.T) {
	for _, stalled := range [][]string{{"chi", "dal"}, {"chi", "dal", "ash"}} {
		t.Run(strings.Join(stalled, ","), simtest.Subtest(func(t *testing.T) {
			f := pretend(t, func(cluster.Process, string) error { return nil })
			f.uploadsTo, f.stalled = f.repository(t), stalled
			_, _, err := Snapshot(t.Context(), f.client, f.uploadsTo, SnapshotOptions{StoresUpload: true, Options: Options{Log: io.Discard}})
			if (err == nil) != (len(stalled) == 2) {
				t.Errorf("with %v failing, it gives %v", stalled, err)
			}
		}))
	}
}
