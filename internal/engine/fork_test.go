package engine

import (
	"testing"
	"time"

	"holdout/internal/format"
)

func TestEachRecoveryAndRestoreIsRecordedAsAFork(t *testing.T) {
	w := newBank(t, format.Oldest)
	lead := func(era uint64) Times {
		w.failOver()
		w.x.EnterEra(era)
		return w.commit().Times
	}
	w.expect("TRANSFER first a b 1", "99")
	before := lead(0)
	if before.Postings == 0 || before.FirstFork != 0 || before.LastFork != 0 {
		t.Fatalf("a failover left %+v", before)
	}
	lead(1)
	w.expect("TRANSFER second a b 1", "98")
	if after := lead(1); after.FirstFork != before.Postings+1 || after.LastFork != after.FirstFork || after.PostingTime <= before.PostingTime {
		t.Errorf("a recovery turned %+v into %+v", before, after)
	}
	for _, twice := range []Times{w.last.Restored(), lead(2)} {
		if twice.FirstFork != before.Postings+1 || twice.LastFork != before.Postings+2 {
			t.Errorf("a second fork left %+v", twice)
		}
	}
}

func TestARecoveryFromALogBeforeTheLedgerForksAndPauses(t *testing.T) {
	w := newBank(t, format.Oldest).beforeTheLedger()
	w.x.EnterEra(1)
	w.x.BeginEra()
	if e := w.commit(); e.FirstFork != 1 || e.LastFork != 1 || !e.ExpiryPaused {
		t.Errorf("the era begins with %+v", e.Times)
	}
}

func TestTwoForksFromOnePositionGiveOtherCursorsWhileTheTimeStandsStill(t *testing.T) {
	const ahead = 1 << 50
	seen := map[uint64]bool{ahead: true}
	for _, later := range []time.Duration{time.Second, 3 * time.Second} {
		w := newBank(t, format.Oldest)
		w.last.PostingTime = ahead
		w.last.Times = w.last.Restored()
		w.failOver()
		w.wait(later)
		w.expect("TRANSFER new a b 1", "99")
		if made := w.last.PostingTime; made < ahead || seen[made] {
			t.Errorf("the first posting after a restore has the time %d, and others have had %v", made, seen)
		}
		seen[w.last.PostingTime] = true
	}
}
