package store

import (
	"holdout/internal/logpos"
	"testing"

	"holdout/internal/api/storeapi"
	"holdout/internal/cluster"
	"holdout/internal/lab/simtest"
	"holdout/internal/store/db"
)

func TestAStoreProvesJustThePositionsThatItHasPassed(t *testing.T) {
	simtest.Run(t, testAStoreProvesJustThePositionsThatItHasPassed)
}

func testAStoreProvesJustThePositionsThatItHasPassed(t *testing.T) {
	r := newRig(t)
	r.BeginTerm(3, 7)
	first := r.Churn(5)
	r.BeginTerm(900, 8)
	second := r.Churn(2)
	r.BeginTerm(5000, 9)
	r.Churn(2)
	expectProofs := func(s *running, when string) {
		remains, err := s.recoveryInventory()
		if err != nil {
			t.Fatal(err)
		}
		for at, want := range map[logpos.Position]bool{
			{Term: 3, Mark: 7, Index: first - 1}:     true,
			{Term: 3, Mark: 7, Index: first}:         true,
			{Term: 900, Mark: 8, Index: second}:      true,
			{Term: 5000, Mark: 9, Index: second + 1}: true,
			{Term: 3, Mark: 7, Index: first + 1}:     false, // which old disks had forgotten when they elected the next leader
			{Term: 900, Mark: 6, Index: second}:      false,
			{Term: 800, Mark: 8, Index: second}:      false,
		} {
			if got := storeapi.ProvesOneHistory(map[cluster.Process]storeapi.RecoveryInventory{s.self: remains}, db.AppliedState{Position: at}.Moment(0), remains.At); got != want {
				t.Errorf("%s, the proof for %+v is %v; the lineage is %v", when, at, got, remains.Lineage)
			}
		}
	}
	s := r.startSite("one")[0]
	expectProofs(s, "at first")
	expectProofs(s.restartOn(s.crashAfterFlush()), "after a crash")
}
