package statements

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"holdout/internal/posting/stored"
	"holdout/internal/storage/datadir"
	"holdout/internal/store/pagefile"
)

func TestABusyAccountStreamsThroughAMerge(t *testing.T) {
	const runCount, perRun = 8, 100_000
	for _, overlap := range []bool{false, true} {
		var cursors []*cursor
		for i := range uint64(runCount) {
			var entries []stored.Entry
			for n := uint64(perRun); n > 0; n-- {
				number := (runCount-1-i)*perRun + n
				if overlap {
					number = n*runCount - i
				}
				entries = append(entries, stored.Entry{Account: 7, Number: number})
			}
			r := runInMemory(entries)
			cursors = append(cursors, &cursor{run: r.runData, end: r.Pages})
		}
		next := uint64(runCount * perRun)
		err := interleave(cursors, func(slice []stored.Entry) bool {
			held := len(slice)
			for _, c := range cursors {
				held += len(c.entries)
			}
			if held > 2*runCount*(maxPageEntries+sliceEntries) {
				t.Fatalf("%d entries are decoded at once", held)
			}
			for _, e := range slice {
				if e.Number != next {
					t.Fatalf("number %d comes in the place of %d", e.Number, next)
				}
				next--
			}
			return true
		})
		if err != nil || next != 0 {
			t.Fatalf("%d entries are missing: %v", next, err)
		}
	}
}

// Time stands still here unless the test sleeps, so a merge waits at each of its rests.
func TestALongMergeRestsAndHoldsUpNoSmallOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 1)
		synctest.Wait()
		r.Archive.(*archive).sizes = defaultSizes
		for _, entries := range []uint64{15_000, 20} {
			for range fanIn {
				for range entries {
					r.history.Times.Postings++
					r.waiting = append(r.waiting, stored.Entry{Account: rand.Uint64(), Number: r.history.Times.Postings, Hours: 100})
				}
				r.appendWaiting()
				r.seal()
			}
			synctest.Wait()
		}
		var counts []int
		for range 1000 {
			_, all := r.count()
			counts = slices.Compact(append(counts, len(all)))
			time.Sleep(time.Millisecond)
			synctest.Wait()
		}
		if !slices.Equal(counts, []int{2 * fanIn, fanIn + 1, 2}) {
			t.Errorf("the number of runs went through %v", counts)
		}
		if got, err := allEntries(r.files, r.seal()); err != nil || !slices.Equal(got, r.live(r.held, everything)) {
			t.Errorf("%d entries of %d are left: %v", len(got), len(r.held), err)
		}
	})
}

// simulateMerges runs the real policy on runs that have only sizes. It gives how often an entry is written, and the mean number of runs.
func simulateMerges(perFlush uint64, flushEvery time.Duration, total uint64) (writes, meanRuns float64) {
	var all runs
	var written, flushes, runSum uint64
	for number := perFlush; number <= total; number += perFlush {
		flushes++
		top := stored.Entry{Number: number, Hours: uint32(time.Duration(flushes) * flushEvery / time.Hour)}
		all, written = all.replace(nil, sizedRun(perFlush, top)), written+perFlush
		for parts := defaultSizes.nextMerge(all, tierCount); parts != nil; parts = defaultSizes.nextMerge(all, tierCount) {
			var count uint64
			for _, r := range parts {
				count += r.count
			}
			all, written = all.replace(parts, sizedRun(count, parts.top())), written+count
		}
		runSum += uint64(len(slices.DeleteFunc(slices.Clone(all), func(r *run) bool { return r.count >= defaultSizes.largest/2 })))
	}
	return float64(written) / float64(flushes*perFlush), float64(runSum) / float64(flushes)
}

func sizedRun(count uint64, top stored.Entry) *run {
	return &run{runData: &runData{Extent: pagefile.Extent{Member: new(pagefile.Member)}, count: count, top: top}}
}

func TestABusyStoreWritesAnEntryTwiceAndAQuietOneKeepsFewRuns(t *testing.T) {
	for _, load := range []struct {
		perSecond            uint64
		flushEvery           time.Duration
		mostWrites, mostRuns float64
	}{
		{130_000, 30 * time.Second, 2, 20},
		{130_000, 10 * time.Second, 2, 55},
		{5_000, 30 * time.Second, 4, 24},
		{2_000, 30 * time.Second, 4, 24},
	} {
		writes, meanRuns := simulateMerges(load.perSecond*uint64(load.flushEvery/time.Second), load.flushEvery, 1<<29)
		t.Logf("%+v: %.2f writes, and %.1f runs that are yet to be merged", load, writes, meanRuns)
		if writes > load.mostWrites || meanRuns > load.mostRuns {
			t.Fail()
		}
	}
}

// testdata/release-1.3.0 is what that release made of the same history: a merged run with fences, and small runs that share a file.
func TestRunsOfRelease130AnswerAndAreMergedWithNewOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, random := newRig(t, 1), rand.New(rand.NewPCG(1, 2))
		r.Close()
		var manifest []byte
		paths, _ := filepath.Glob("testdata/release-1.3.0/*")
		for _, path := range paths {
			content, err := os.ReadFile(path)
			if r.must(err); filepath.Base(path) == "manifest" {
				manifest = content
			}
			r.must(datadir.WriteFileOn(r.files, filepath.Base(path), content))
		}
		for _, commands := range oldAppends {
			r.grow(commands)
			r.history.Pass(20 * time.Minute)
		}
		r.held, r.waiting = r.waiting, nil
		r.open(manifest)
		isOld := func(r *run) bool { return r.varints }
		_, all := r.count()
		had := len(all)
		if had < 3 || slices.ContainsFunc(all, func(r *run) bool { return !isOld(r) }) {
			t.Fatalf("the folder has %d runs, and all should be old", had)
		}
		for range 20 {
			r.compareStatement(random)
		}
		for round := 0; slices.ContainsFunc(all, isOld); round++ {
			if r.compareStatement(random); round == 1 { // with a manifest that has both kinds
				manifest := r.settle()
				r.Close()
				r.open(manifest)
				r.compareWalk()
			}
			r.grow(oldAppends[round%len(oldAppends)])
			r.appendWaiting()
			r.settle()
			if _, all = r.count(); round > 200 {
				t.Fatal("the old runs are never merged")
			}
		}
		r.compareWalk()
	})
}

var oldAppends = []int{100, 100, 100, 100, 100, 100, 100, 100, 100, 10, 10, 10}
