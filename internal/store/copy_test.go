package store

import (
	"bytes"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/lab/simtest"
	"holdout/internal/lab/storetest"
	"holdout/internal/logpos"
	"holdout/internal/store/db"
	"holdout/internal/store/transfer"
	"holdout/internal/wire"
)

// trim makes a site's log forget all that it has so far.
func (r *rig) trim(site string) logpos.Index {
	r.log(site).base.Store(uint64(r.Last()))
	return r.Last()
}

func (s *running) awaitProblem(text string) {
	s.log.Helper()
	s.log.eventually("the problem is "+text, func() bool { return strings.Contains(s.Status().Problem, text) })
}

func (s *running) has(dir string) bool {
	_, err := s.Dir.Files.Stat(dir)
	return err == nil
}

func TestAnEmptyStoreCopiesFromSitesWithOtherNumbersOfStores(t *testing.T) {
	simtest.Run(t, testAnEmptyStoreCopiesFromSitesWithOtherNumbersOfStores)
}

func testAnEmptyStoreCopiesFromSitesWithOtherNumbersOfStores(t *testing.T) {
	r := newRig(t)
	hold := idEffect(1, storetest.TimeAt(5000), true)
	r.Add(hold)
	r.Churn(200)
	r.startSite("two")
	r.trim("three")
	for _, s := range r.startSite("three") {
		s.expectAll()
	}
	r.trim("one")
	s := r.start("one/store-0")
	s.expectAll()
	s.expectNominees(hold.Due, hold)
	if status := s.Status(); status.Copies != 1 || status.Writes != 10*uint64(r.Last()) {
		t.Fatalf("%+v", status)
	}
}

func TestACopySaysWhenItWasMade(t *testing.T) {
	simtest.Run(t, testACopySaysWhenItWasMade)
}

func testACopySaysWhenItWasMade(t *testing.T) {
	r := newRig(t)
	r.Churn(20)
	source := r.startSite("two")[0]
	at := r.trim("one")
	s := r.start("one/store-0")
	s.expectAll()
	for store, copied := range map[*running]logpos.Index{source: 0, s: at} {
		want := []logpos.Index{copied}
		got, err := store.digest(t.Context(), &wire.Digest{At: at, Partitions: db.Only(slices.Collect(source.owned().All())[0])})
		if err != nil || !slices.Equal(got.Copied, want) {
			t.Errorf("%s gave %+v, %v; want %v", store.self, got, err, want)
		}
		got, err = store.digest(t.Context(), &wire.Digest{ID: 1, At: at, Partitions: db.Only(slices.Collect(source.owned().All())[0])})
		if err != nil || !slices.Equal(got.Copied, []logpos.Index{copied}) {
			t.Errorf("%s gave %+v, %v to a leader that asks; want %v", store.self, got, err, copied)
		}
	}
}

// The log keeps only what the store says it needs, and writes never stop.
// It runs on the real clock, because a round of a copy must end while the source is at work.
func TestACopyInManyRoundsLetsTheLogBeTrimmed(t *testing.T) {
	r := newRig(t)
	r.tuning.CopyRound = 2 * time.Millisecond
	var s *running
	var trimmedMeanwhile atomic.Bool
	started := make(chan struct{})
	r.meddle(0, func(data []byte) verdict { // a slow link, which lets no copy end before the log has been trimmed once
		time.Sleep(time.Duration(len(data)) * 3 * time.Microsecond)
		for <-started; s.Status().CopiedBytes > 0 && !trimmedMeanwhile.Load() && t.Context().Err() == nil; {
			time.Sleep(time.Millisecond)
		}
		return forward
	})
	r.Churn(100)
	sources := r.startSite("two")
	first := r.trim("one")
	s = r.start("one/store-0")
	close(started)
	r.workUntil("the copy is done", func() bool {
		for _, source := range sources { // as in a cluster, writes wait for a voter that lags
			source.await(r.Last() - 50)
		}
		r.Churn(1)
		report := s.report()
		if report.Needs > logpos.Index(s.log.base.Load()) {
			s.log.base.Store(uint64(report.Needs))
		}
		if !report.Serving && report.Needs > first+20 {
			trimmedMeanwhile.Store(true)
		}
		return report.Serving && report.Applied.Index >= first
	})
	s.expectAll()
	if copies := s.Status().Copies; copies != 1 || !trimmedMeanwhile.Load() {
		t.Fatalf("%d copies; trimmed meanwhile: %v", copies, trimmedMeanwhile.Load())
	}
}

func TestPartitionsCopiedAtDifferentPositionsAreNotServedUntilTheyAgree(t *testing.T) {
	simtest.Run(t, testPartitionsCopiedAtDifferentPositionsAreNotServedUntilTheyAgree)
}

func testPartitionsCopiedAtDifferentPositionsAreNotServedUntilTheyAgree(t *testing.T) {
	r := newRig(t)
	r.tuning.KeepVersions = time.Hour
	r.Churn(50)
	low := r.trim("one")
	r.log("two").end.Store(uint64(low))
	r.start("two/store-0").await(low)
	high := r.Churn(50)
	r.start("three/store-1").await(high)
	r.start("three/store-2").await(high)

	r.log("one").end.Store(uint64(high - 1))
	s := r.start("one/store-0")
	r.eventually("it has all but one entry", func() bool {
		status := s.Status()
		return status.Missing == 0 && status.Applied.Index == high-1
	})
	s.expectRefusal()
	s = s.restartOn(s.crash())
	s.expectRefusal()
	if report := s.report(); report.Serving || report.Flushed != 0 || report.Needs != low {
		t.Fatalf("reports %+v", report)
	}

	s.log.end.Store(uint64(high))
	s.expectAll()
	if answer := s.fetch(wire.Fetch{At: high - 1, Exact: true, Keys: storetest.Universe}); answer.Failure == "" {
		t.Fatal("it read at an index where the partitions disagree")
	}
}

// It runs on the real clock, because a round of a copy must end while the source is at work.
func TestACopyDoesNotPassASourceThatStandsStill(t *testing.T) {
	r := newRig(t)
	r.tuning.CopyRound = 5 * time.Millisecond
	r.Churn(50)
	r.log("two").end.Store(uint64(r.trim("one")))
	r.startSite("two")
	r.Churn(50)
	s := r.start("one/store-0")
	s.expectAll()
	if copies := s.Status().Copies; copies != 1 {
		t.Fatalf("it began %d times", copies)
	}
}

// It runs on the real clock, so that the writer applies deletions while the copy is under way.
func TestACopyBeginsAgainIfOnlyOlderSourcesAreLeft(t *testing.T) {
	untilStruck(t, playOnlyOlderSourcesLeft)
}

func playOnlyOlderSourcesLeft(t *testing.T) (struck bool) {
	r := newRig(t)
	r.tuning.FetchWait = time.Millisecond
	m := r.meddle(midWay, func([]byte) verdict { return swallow })
	r.tuning.CopyStall = 500 * time.Millisecond
	r.Churn(300)
	r.log("three").end.Store(uint64(r.trim("one")))
	r.Churn(50)
	newer := r.startSite("two")
	s := r.start("one/store-0")
	if !m.strikes(s) {
		return false
	}
	for _, source := range newer {
		source.crash()
	}
	for _, p := range r.cluster.Stores("three") {
		r.start(p)
	}
	s.expectAll()
	if copies := s.Status().Copies; copies != 2 {
		t.Fatalf("it began %d times", copies)
	}
	return true
}

func TestOldDataStaysUntilEveryPartitionIsToBeHad(t *testing.T) {
	simtest.Run(t, testOldDataStaysUntilEveryPartitionIsToBeHad)
}

func testOldDataStaysUntilEveryPartitionIsToBeHad(t *testing.T) {
	r := newRig(t)
	r.tuning.FetchWait = 10 * time.Millisecond
	old := r.Churn(20)
	s := r.start("one/store-0")
	left := s.crashAfterFlush()
	r.log("three").end.Store(uint64(r.Churn(10))) // better than ours, but below the base
	r.Churn(10)
	r.trim("one")
	for _, p := range r.cluster.Stores("three") {
		r.start(p)
	}
	r.start("two/store-0").await(r.Last())

	s = s.restartOn(left)
	s.awaitProblem("no other site can supply 128 of its partitions")
	s.expectRefusal()
	if status := s.Status(); status.Copies != 0 || status.Applied.Index != old || s.has(s.Dir.Previous()) {
		t.Fatalf("%+v", status)
	}

	r.start("two/store-1")
	s.expectAll()
	r.eventually("the old data is gone", func() bool { return !s.has(s.Dir.Previous()) })
}

// It runs on the real clock, because only a real socket fails a write once its peer has hung up.
func TestASourceThatFailsMidWayIsReplaced(t *testing.T) {
	faults := map[string]func([]byte) verdict{
		"dies":        func([]byte) verdict { return hangUp },
		"is cut":      func([]byte) verdict { return swallow },
		"flips a bit": func(data []byte) verdict { flipDigit(data); return forward },
	}
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			untilStruck(t, func(t *testing.T) bool { return playFailingSource(t, fault) })
		})
	}
}

func playFailingSource(t *testing.T, fault func([]byte) verdict) (struck bool) {
	r := newRig(t)
	r.tuning.CopyStall = 500 * time.Millisecond
	m := r.meddle(midWay, fault)
	r.Churn(300)
	r.startSite("two")
	r.trim("one")
	s := r.start("one/store-0")
	if !m.strikes(s) {
		return false
	}
	r.Churn(100) // deletes some of what was half copied
	r.startSite("three")
	s.expectAll()
	return true
}

// flipDigit changes a value, and nothing that a decoder would stumble on.
func flipDigit(data []byte) {
	if i := bytes.Index(data, []byte("00000000")); i >= 0 {
		data[i+4] ^= 1
	}
}

// A partition breaks off half way. Its keys are then deleted, and the mark moves
// past that entry while the partition is missing: no replay will remove them.
// It runs on the real clock, because only a real socket fails a write once its peer has hung up.
func TestWhatABrokenTransferLeftDoesNotComeBack(t *testing.T) {
	r := newRig(t)
	m := r.meddle(2*transfer.ChunkBytes, func([]byte) verdict { return hangUp })
	var firsts cluster.PartitionSet // of each source
	firsts.Add(0)
	firsts.Add(cluster.Partitions / 2)
	for _, key := range storetest.KeysIn(firsts) {
		r.Add(engine.Effect{Key: key, Value: make([]byte, transfer.ChunkBytes)})
	}
	sources := r.startSite("two")
	r.trim("one")
	s := r.start("one/store-0")
	r.eventually("both deliveries have broken", func() bool { return m.hits.Load() >= 2 })

	left := sources[0].crash()
	var deletions []engine.Effect
	for _, key := range storetest.KeysIn(firsts) {
		deletions = append(deletions, engine.Effect{Key: key})
	}
	// In one entry, so that a delivery is either from before it, and breaks, or
	// from after it, and is small enough to pass.
	r.Add(deletions...)
	r.eventually("the mark has passed the deletions", func() bool { return s.Status().Applied.Index == r.Last() })
	m.healed.Store(true)
	sources[0].restartOn(left)
	s.expectAll()
}

// It runs on the real clock, so that the writer applies deletions while the copy is under way.
func TestACopyGoesOnAfterACrash(t *testing.T) {
	untilStruck(t, playCrashDuringACopy)
}

func playCrashDuringACopy(t *testing.T) (struck bool) {
	r := newRig(t)
	r.tuning.CopyStall, r.tuning.CopyRetry = 500*time.Millisecond, time.Hour
	m := r.meddle(midWay, func([]byte) verdict { return hangUp })
	r.Churn(10)
	s := r.start("one/store-0")
	left := s.crashAfterFlush()
	r.Churn(300)
	r.startSite("two")
	base := r.trim("one")
	s = s.restartOn(left)
	if s.awaitProblem("copying from two"); m.hits.Load() == 0 {
		return false
	}
	missing := s.Status().Missing

	r.tuning.CopyRetry = 20 * time.Millisecond
	r.log("one").silent.Store(true)
	left = s.crash()
	m.healed.Store(true)
	r.Churn(100)
	server := r.openOn(s.self, s.dir, left)
	if report := server.report(); report.Serving || report.Flushed != 0 || report.Needs != base {
		t.Fatalf("reports %+v", report)
	}
	if got := server.Status().Missing; got != missing || got == 0 || got == s.owned().Len() {
		t.Fatalf("%d partitions were missing, and now %d", missing, got)
	}
	if _, err := left.Stat(s.Dir.Previous()); err != nil {
		t.Fatalf("the old data is gone: %v", err)
	}
	r.log("one").silent.Store(false)
	s = r.run(server)
	s.expectAll()
	if s.Status().Copies != 0 {
		t.Fatal("it began again")
	}
	return true
}

func TestAStoreWithAnotherHistoryIsReplaced(t *testing.T) {
	t.Parallel()
	for name, entries := range map[string]int{"the log is longer": 30, "the log is shorter": 5} {
		t.Run(name, simtest.Subtest(func(t *testing.T) {
			r := newRig(t)
			fork := r.Churn(10)
			r.Churn(20)
			s := r.start("one/store-0")
			left := s.crashAfterFlush()

			s.log.silent.Store(true)
			r.Mu.Lock()
			r.Entries, r.Term = r.Entries[:fork+1:fork+1], r.Term+1
			r.Mu.Unlock()
			last := r.Churn(entries)
			s = s.restartOn(left)
			r.eventually("it notices", func() bool {
				s.send(r.Apply(min(last, fork+20), last))
				return !s.Status().Serving
			})
			s.expectRefusal()
			s.log.silent.Store(false)
			r.startSite("two")
			s.expectAll()
		}))
	}
}
