package store

import (
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"holdout/internal/api/storeapi"
	"holdout/internal/cluster"
	"holdout/internal/lab/known"
	"holdout/internal/lab/simtest"
	"holdout/internal/storage/backupfile"
	"holdout/internal/store/repair"
)

// strand restarts a store after its log has gone on and forgotten the entries in between.
func (r *rig) strand(s *running) *running {
	disk := s.crashAfterFlush()
	r.settleIDs("missed", 5, 1)
	r.trim(s.self.Place())
	s = s.restartOn(disk)
	r.eventually("it is stranded", func() bool {
		_, problem := s.databases.Serving()
		return errors.As(problem, new(repair.Stranded))
	})
	return s
}

func TestAStrandedCopyIsExportedOnlyAsEvidence(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := newRig(t)
		want := r.settleIDs("had", 5, 1)
		stood := r.Last()
		s := r.strand(r.startSite("one")[0])
		pin := storeapi.PinRequest{Backup: 1, At: stood, Partitions: cluster.AllPartitions()}
		_, listing := s.inventory(t.Context(), struct{}{})
		if _, pinning := s.pinPosition(t.Context(), pin); listing == nil || pinning == nil {
			t.Errorf("an ordinary backup gets %v and %v", listing, pinning)
		}

		if stock, err := s.evidence(t.Context(), struct{}{}); err != nil || stock.Applied != stood || stock.Partitions != pin.Partitions {
			t.Errorf("it offers %+v, %v", stock, err)
		}
		pin.Disputed = true
		at, err := s.pinPosition(t.Context(), pin)
		got := map[string]bool{}
		for p := range pin.Partitions.All() {
			var file closingBuffer
			if err = errors.Join(err, s.export(t.Context(), storeapi.Part{Backup: 1, Partition: p}, &file)); err == nil {
				_, err = backupfile.Read(&file, cluster.KnownSecret, p, at, func(key, _ []byte) error { got[string(key)] = true; return nil })
			}
			if err != nil {
				t.Fatal(err)
			}
		}
		if slices.Sort(want); !slices.Equal(slices.Sorted(maps.Keys(got)), want) {
			t.Errorf("it exported %d ids of %d", len(got), len(want))
		}
	})
}

func TestTheRightCopyOfADisputedPartitionReturnsToServiceWithoutItsLog(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := newRig(t)
		r.cluster.SetRuling(0, cluster.Ruling{Disputed: true, Trusted: r.cluster.Stores("one"), Suspects: r.cluster.Stores("two")})
		r.Churn(20)
		r.startSite("two")
		s := r.strand(r.startSite("one")[0])
		time.Sleep(10 * time.Second)
		_, problem := s.databases.Serving()
		known.Bug(t, "disputed-partition-is-served", "its log holds only what follows", problem)
	})
}
