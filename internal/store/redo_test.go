package store

import (
	"holdout/internal/logpos"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/api/storeapi"
	"holdout/internal/lab/simtest"
	"holdout/internal/storage/datadir"
	"holdout/internal/store/checkpoint"
	"holdout/internal/store/db"
)

// startWithoutFlushes starts a site's stores on disks that have the whole history. They flush nothing more.
func (l *ledger) startWithoutFlushes(site string) []*running {
	stores := l.startSite(site)
	l.tuning.FlushEvery = 1000 * time.Hour
	for i, s := range stores {
		stores[i] = s.restartOn(s.crashAfterFlush())
	}
	return stores
}

// workUntilLogged adds entries, and waits until the stores have synced them in their redo logs. A run then ends with the last.
func (l *ledger) workUntilLogged(stores []*running) logpos.Index {
	last := l.work(2)
	for _, s := range stores {
		l.eventually("Pebble has been given all", func() bool { return s.databases.Current().CommittedIndex() == last })
	}
	return last
}

// tearRunAfter zeroes the second half of the run that follows an index, and leaves its head and its length.
func (s *running) tearRunAfter(disk vfs.FS, index logpos.Index) {
	path, offset, bytes, err := checkpoint.Of(s.databases.Current()).FindRun(disk, index)
	if err != nil {
		s.log.Fatal(err)
	}
	content, _ := datadir.ReadFileOn(disk, path)
	clear(content[offset+bytes/2 : offset+bytes])
	if err := datadir.WriteFileOn(disk, path, content); err != nil {
		s.log.Fatal(err)
	}
}

func TestATornTailOfTheRedoLogCostsOnlyItself(t *testing.T) {
	simtest.Run(t, testATornTailOfTheRedoLogCostsOnlyItself)
}

func testATornTailOfTheRedoLogCostsOnlyItself(t *testing.T) {
	l := newLedger(t, 500, time.Hour)
	l.work(2)
	stores := l.startWithoutFlushes("two")
	whole := l.workUntilLogged(stores)
	l.workUntilLogged(stores)
	torn, sound := stores[0].crash(), stores[1].crash()
	stores[0].tearRunAfter(torn, whole)
	l.restartLog("two")
	stores[0], stores[1] = stores[0].restartOn(torn), stores[1].restartOn(sound)
	if end := l.recoverFrom(stores); end != whole {
		t.Fatalf("they go on from index %d, though both have all up to %d", end, whole)
	}
	l.expectSiteAt(stores, whole)
}

// The damage comes after the start, so only the replay finds it.
func TestDamageThatAReplayFindsCostsNothingBeforeIt(t *testing.T) {
	simtest.Run(t, testDamageThatAReplayFindsCostsNothingBeforeIt)
}

func testDamageThatAReplayFindsCostsNothingBeforeIt(t *testing.T) {
	l := newLedger(t, 500, time.Hour)
	l.work(2)
	stores := l.startWithoutFlushes("two")
	whole := l.workUntilLogged(stores)
	l.workUntilLogged(stores)
	disks := []*vfs.MemFS{stores[0].crash(), stores[1].crash()}
	l.restartLog("two")
	stores[0], stores[1] = stores[0].restartOn(disks[0]), stores[1].restartOn(disks[1])
	stores[0].tearRunAfter(disks[0], whole)
	end, shares := l.plan(stores)
	if stores[0].align(t.Context(), storeapi.Alignment{Share: shares[stores[0].self], Era: 101, To: end}) == nil {
		t.Fatal("it has replayed a damaged run")
	}
	if end := l.recoverFrom(stores); end != whole {
		t.Fatalf("they go on from index %d, though both have all up to %d", end, whole)
	}
	l.expectSiteAt(stores, whole)
}

// A tail that was given up stays in its file, and only the next segment shows where it was cut. A full disk leaves none.
func TestATailThatWasGivenUpIsNotOfferedAgain(t *testing.T) {
	simtest.Run(t, testATailThatWasGivenUpIsNotOfferedAgain)
}

func testATailThatWasGivenUpIsNotOfferedAgain(t *testing.T) {
	l := newLedger(t, 500, time.Hour)
	flushed := l.work(2)
	stores := l.startWithoutFlushes("two")
	l.workUntilLogged(stores)
	old, disk := checkpoint.Of(stores[0].databases.Current()), stores[0].crash()
	elsewhere := db.AppliedState{Position: logpos.Position{Term: l.All()[flushed+1].Position.Term + 1, Index: flushed + 1}}
	if end := old.OfferedEnd(disk, elsewhere, flushed); end.Index > elsewhere.Index {
		t.Fatalf("a store that has flushed %v offers to go forward to %v", elsewhere.Position, end)
	}
}

func TestASiteOfAnyShapeKeepsWhatItsStoresHadLoggedButNotFlushed(t *testing.T) {
	t.Parallel()
	for _, site := range []string{"one", "two", "three"} {
		t.Run(site, simtest.Subtest(func(t *testing.T) {
			l := newLedger(t, 500, time.Hour)
			flushed := l.work(2)
			stores := l.startWithoutFlushes(site)
			logged := l.workUntilLogged(stores)
			l.loseLog(stores, func() int { return 0 })
			if end := l.recoverFrom(stores); end != logged {
				t.Fatalf("they go on from index %d; they had flushed %d, and logged %d", end, flushed, logged)
			}
			l.expectSiteAt(stores, logged)
		}))
	}
}
