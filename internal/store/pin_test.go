package store

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"holdout/internal/api/storeapi"
	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/engine/schema"
	"holdout/internal/lab/simtest"
	"holdout/internal/lab/storetest"
	"holdout/internal/storage/backupfile"
	"holdout/internal/store/ids"
	"holdout/internal/wire"
)

// settleIDs adds entries of new ids. The history's clock is near zero, so those of a time before it lapse at once.
func (r *rig) settleIDs(prefix string, entries int, at engine.Uptime) (keys []string) {
	for i := range entries {
		var effects []engine.Effect
		for j := range 20 {
			effects = append(effects, storetest.LastIDEffect(at, time.Hour, fmt.Sprintf("RELEASE %s-%d-%d", prefix, i, j)))
			keys = append(keys, string(effects[j].Key))
		}
		r.Add(effects...)
	}
	return keys
}

type closingBuffer struct{ bytes.Buffer }

func (*closingBuffer) Close() error { return nil }

func TestAPinOutlastsTheWindowAndLetsTheStoreStop(t *testing.T) {
	simtest.Run(t, testAPinOutlastsTheWindowAndLetsTheStoreStop)
}

func testAPinOutlastsTheWindowAndLetsTheStoreStop(t *testing.T) {
	r := newRig(t)
	want := r.settleIDs("before", 30, 1)
	s := r.startSite("one")[0]
	at, err := s.pinPosition(t.Context(), storeapi.PinRequest{Backup: 1, At: r.Last(), Partitions: cluster.AllPartitions()})
	if err != nil {
		t.Fatal(err)
	}
	r.settleIDs("after", 30, 1)
	s.awaitFlushed(r.Last())
	if _, err := s.pinPosition(t.Context(), storeapi.PinRequest{Backup: 2, At: r.Last()}); err == nil || !strings.Contains(err.Error(), "another backup") {
		t.Errorf("a second backup got %v", err)
	}
	if _, err := s.pinPosition(t.Context(), storeapi.PinRequest{Backup: 1, At: at.Index}); err == nil {
		t.Error("a position that has left the window was pinned")
	}

	got := map[string]bool{}
	for p := range cluster.AllPartitions().All() {
		var file closingBuffer
		if err = s.export(t.Context(), storeapi.Part{Backup: 1, Partition: p}, &file); err == nil {
			_, err = backupfile.Read(&file, cluster.KnownSecret, p, at, func(key, _ []byte) error { got[string(key)] = true; return nil })
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	if slices.Sort(want); !slices.Equal(slices.Sorted(maps.Keys(got)), want) {
		t.Errorf("exported %d ids, and the position has %d", len(got), len(want))
	}

	stalled, to := io.Pipe()
	ended := make(chan error)
	go func() { ended <- s.export(t.Context(), storeapi.Part{Backup: 1, Partition: 0}, to) }()
	stalled.Read(make([]byte, 1))
	if err := s.stop(); err != nil || <-ended == nil {
		t.Errorf("stopping gave %v, or the stalled export succeeded", err)
	}
}

func TestCopiesOfDifferentPastsHaveOneDigest(t *testing.T) {
	simtest.Run(t, testCopiesOfDifferentPastsHaveOneDigest)
}

func testCopiesOfDifferentPastsHaveOneDigest(t *testing.T) {
	r := newRig(t)
	r.settleIDs("kept", 30, 1)
	r.settleIDs("lapsing", 10, engine.Uptime(-time.Hour)) // in the history's first second
	r.Churn(200)
	original := r.startSite("one")[0]
	original.awaitFlushed(r.Last())
	r.Churn(1000)
	original.await(r.Last())
	r.log("three").base.Store(uint64(r.Last()))
	replayed, rebuilt := r.startSite("two")[0], r.startSite("three")[0]

	ask := &wire.Digest{At: r.Last(), Partitions: rebuilt.owned()}
	want, err := original.digest(t.Context(), ask)
	if err != nil {
		t.Fatal(err)
	}
	for _, s := range []*running{replayed, rebuilt} {
		if got, err := s.digest(t.Context(), ask); err != nil || !slices.Equal(got.Sums, want.Sums) {
			t.Errorf("%s has another digest, or none: %v", s.self, err)
		}
	}
	if _, err := rebuilt.digest(t.Context(), &wire.Digest{At: r.Last(), Partitions: cluster.AllPartitions()}); err == nil {
		t.Error("a store summed up partitions that it does not hold")
	}
}

func TestALeavingStoreTellsItsLogAndStillAnswers(t *testing.T) {
	simtest.Run(t, testALeavingStoreTellsItsLogAndStillAnswers)
}

func testALeavingStoreTellsItsLogAndStillAnswers(t *testing.T) {
	r := newRig(t)
	r.Churn(10)
	s := r.startSite("one")[0]
	s.MakeWay(t.Context())
	r.eventually("the log hears", func() bool {
		report, _ := s.log.reports.Load(s.self)
		return !report.(wire.Report).Serving
	})
	keys := storetest.KeysIn(s.owned())
	if err := r.Mismatch(keys, s.fetch(wire.Fetch{At: r.Last(), Keys: keys})); err != nil {
		t.Error(err)
	}
}

// The archive has an id twice after a salvage, or if a move has brought it again.
func TestABackupHasEachSettledIDOnce(t *testing.T) {
	simtest.Run(t, testABackupHasEachSettledIDOnce)
}

func testABackupHasEachSettledIDOnce(t *testing.T) {
	r := newRig(t)
	want := len(r.settleIDs("twice", 5, 1))
	s := r.startSite("one")[0]
	s.awaitFlushed(r.Last())
	database := s.databases.Current()
	var again []ids.Record
	for _, e := range r.All()[r.Last()].Effects {
		again = append(again, ids.Record{Key: e.Key, Value: e.Value})
	}
	if err := database.Whitebox().PlantInArchive(again...); err != nil {
		t.Fatal(err)
	}
	at, err := s.pinPosition(t.Context(), storeapi.PinRequest{Backup: 1, At: r.Last(), Partitions: cluster.AllPartitions()})
	var tally schema.Tally
	for p := range cluster.AllPartitions().All() {
		var file closingBuffer
		if err == nil {
			err = s.export(t.Context(), storeapi.Part{Backup: 1, Partition: p}, &file)
		}
		if err == nil {
			_, err = backupfile.Read(&file, cluster.KnownSecret, p, at, func(key, value []byte) error { tally.Count(key, value); return nil })
		}
	}
	if err != nil || tally.SettledIDs != int64(want) {
		t.Fatalf("it counts %d settled ids of %d: %v", tally.SettledIDs, want, err)
	}
}

func TestALogsSnapshotGivesWayToAnOperatorsBackup(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := newRig(t)
		r.settleIDs("before", 30, 1)
		s := r.startSite("one")[0]
		for i, step := range []struct{ yields, admitted bool }{{true, true}, {false, true}, {true, false}} {
			_, err := s.pinPosition(t.Context(), storeapi.PinRequest{Backup: uint64(i), At: r.Last(), Partitions: cluster.AllPartitions(), Yields: step.yields})
			if (err == nil) != step.admitted {
				t.Errorf("backup %d got %v", i, err)
			}
		}
		if err := s.export(t.Context(), storeapi.Part{Backup: 0}, new(closingBuffer)); err != errNotPinned {
			t.Errorf("the backup that gave way got %v", err)
		}
	})
}

func TestNoPositionIsPinnedForACommandThatLacksItsFormat(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := newRig(t)
		r.settleIDs("id", 1, 1)
		mux, answer := http.NewServeMux(), httptest.NewRecorder()
		r.startSite("one")[0].Operations(mux)
		ofRelease140, _ := json.Marshal(storeapi.PinRequest{Backup: 1, At: r.Last(), Partitions: cluster.AllPartitions()})
		mux.ServeHTTP(answer, httptest.NewRequest(http.MethodPost, "/operations/"+string(storeapi.Pin), bytes.NewReader(ofRelease140)))
		if answer.Code != http.StatusForbidden || !strings.Contains(answer.Body.String(), "cannot write") {
			t.Errorf("the answer is %d: %s", answer.Code, answer.Body)
		}
	})
}
