package backuprepo

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"holdout/internal/engine"
	"holdout/internal/engine/logentry"
	"holdout/internal/format"
	"holdout/internal/lab/backuptest"
	"holdout/internal/lab/simtest"
	"holdout/internal/logpos"
	"holdout/internal/posting"
	"holdout/internal/posting/stored"
)

func describe(p *posting.Posting) string {
	return fmt.Sprintf("%v %s", p.Cursor, new(posting.Fields).Of(p))
}

// feed has the postings of the history, by their numbers.
func (w *world) feed() []string {
	all := []string{""}
	for _, archived := range w.Entries {
		e, _ := logentry.DecodeExplicit(archived.Data)
		for _, block := range e.OwnPostings().Blocks {
			var d posting.Decoder
			for d.Reset(block); d.Next(); {
				all = append(all, describe(&d.Posting))
			}
		}
	}
	return all
}

// postingsAt gives the numbers of the postings that a snapshot of a position has.
func (w *world) postingsAt(index logpos.Index) (first, last uint64) {
	at := w.Entries[index].Times
	for _, e := range w.Entries[:index+1] {
		if engine.Uptime(stored.LapsesAt(time.Duration(e.Uptime))) <= at.PostingHorizon() {
			first = e.Postings
		}
	}
	return first + 1, at.Postings
}

func (w *world) postings() *Postings {
	w.t.Helper()
	p, err := w.reader().Postings(w.t.Context(), PostingsOptions{Read: true})
	must(w.t, err)
	return p
}

func (w *world) tryPostings(p *Postings, first, last uint64) error {
	feed, next := w.feed(), first
	err := p.Read(w.t.Context(), first, last, func(read *posting.Posting) error {
		if got := describe(read); got != feed[next] {
			w.t.Fatalf("the repository has %s in place of %s", got, feed[next])
		}
		next++
		return nil
	})
	if err == nil && first <= last && next != last+1 {
		w.t.Fatalf("the postings from %d to %d end before %d", first, last, next)
	}
	return err
}

func (w *world) expectPostings(first, last uint64) {
	w.t.Helper()
	must(w.t, w.tryPostings(w.postings(), first, last))
}

const (
	entriesPerRetention = int(backuptest.Retention / (300 * time.Millisecond))
	years               = 7 * 365 * 24 * time.Hour
)

// newArchive has a snapshot after each of some stretches of entries.
func newArchive(t *testing.T, stretches ...int) (w *world, snapshots []*Manifest) {
	w = newWorld(t)
	w.useNewKey()
	for _, entries := range stretches {
		w.advance(entries)
		snapshots = append(snapshots, w.snapshot(DraftOptions{}))
	}
	return w, snapshots
}

func TestOneSnapshotInEachRetentionLeavesNoHole(t *testing.T) {
	w, snapshots := newArchive(t, 30, entriesPerRetention, entriesPerRetention, 5, 5, 5, entriesPerRetention)
	w.advance(10)
	before := w.bucket.Names("")
	planned := w.prune(PruneOptions{Now: w.now, KeepPostings: new(years), DryRun: true})
	if !slices.Equal(before, w.bucket.Names("")) {
		t.Error("a dry run has changed the repository")
	}
	if done := w.prune(PruneOptions{Now: w.now, KeepPostings: new(years)}); done != planned || done.Snapshots != len(snapshots)-1 {
		t.Errorf("the prune gives %+v, and its dry run %+v", done, planned)
	}
	w.expectPostings(1, w.Last().Postings)
	w.advance(entriesPerRetention - 10)
	w.snapshot(DraftOptions{Full: true})
	if done := w.prune(PruneOptions{Now: w.now}); done.KeepPostings != years {
		t.Errorf("a later prune gives %+v", done)
	}
	w.expectPostings(1, w.Last().Postings)
	must(t, w.verify())

	// The second snapshot is the oldest that is young enough, and it has postings from before the first.
	w.prune(PruneOptions{Now: w.now, KeepPostings: new(time.Duration(w.Last().Uptime-snapshots[1].At.Uptime) + time.Millisecond)})
	first, _ := w.postingsAt(snapshots[1].Index)
	w.expectPostings(first, w.Last().Postings)
	w.prune(PruneOptions{Now: w.now, KeepPostings: new(2 * backuptest.Retention)})
	if p := w.postings(); p.Before.Number < snapshots[1].At.Postings {
		t.Errorf("the postings after %v are still there", p.Before)
	}
	w.prune(PruneOptions{Now: w.now, KeepPostings: new(time.Duration)})
	if lists := w.bucket.Names(postingsDir); len(lists) != 1 || len(w.bucket.Names(dataDir)) > 2*len(w.catalogPieces()) {
		t.Errorf("with nothing to keep, the repository has %q and %d objects of data", lists, len(w.bucket.Names(dataDir)))
	}
}

func (w *world) catalogPieces() []piece {
	s := &storm{world: w}
	return s.piecesOf(s.catalog().Snapshots[0])
}

func TestAPeriodIsRefusedIfItHasAHole(t *testing.T) {
	w, snapshots := newArchive(t, 30)
	w.now = w.now.Add(2 * time.Minute) // for so long that no later posting can have the time of the last
	w.run()
	w.archive(w.archived)
	w.snapshot(DraftOptions{}) // in an idle moment
	w.advance(3 * entriesPerRetention)
	w.snapshot(DraftOptions{})
	w.advance(5)
	w.expectPostings(1, w.Last().Postings) // from the log
	w.prune(PruneOptions{Now: w.now, KeepPostings: new(years)})

	resumes, _ := w.postingsAt(logpos.Index(len(w.Entries) - 6))
	listed, err := w.keyless(w.bucket).Postings(t.Context(), PostingsOptions{})
	p := w.postings()
	if must(t, err); len(p.Holes) != 1 || !slices.Equal(listed.Holes, p.Holes) || p.Holes[0].First != snapshots[0].At.Postings+1 || p.Holes[0].Last < resumes/2 || p.Holes[0].Last >= resumes {
		t.Fatalf("the holes are %v, and without a key %v", p.Holes, listed.Holes)
	}
	hole, none := p.Holes[0], time.Time{}
	at := func(millis uint64) time.Time { return time.UnixMilli(int64(millis)) }
	for _, period := range [][2]time.Time{{}, {none, at(hole.From + 1)}, {at(hole.Through), none}, {at(hole.From + 1), at(hole.From + 2)}} {
		_, _, err := p.Period(t.Context(), period[0], period[1])
		expectError(t, err, "hole")
	}
	expectError(t, w.tryPostings(p, 1, hole.First), "hole")
	middle := w.Entries[20]
	for period, want := range map[[2]time.Time][2]uint64{
		{none, at(hole.From)}:                       {1, hole.First - 1},
		{at(hole.Through + 1), none}:                {hole.Last + 1, w.Last().Postings},
		{at(1), at(middle.PostingTime + 1)}:         {1, middle.Postings},
		{at(middle.PostingTime + 1), at(hole.From)}: {middle.Postings + 1, hole.First - 1},
	} {
		first, last, err := p.Period(t.Context(), period[0], period[1])
		if must(t, err); [2]uint64{first, last} != want {
			t.Errorf("the period %v has the postings from %d to %d, want %d", period, first, last, want)
		}
		must(t, w.tryPostings(p, first, last))
	}
	_, _, err = p.Period(t.Context(), at(hole.Through+1), w.now.Add(time.Hour))
	expectError(t, err, "may lack postings from")
}

func TestNoLossMakesPruneDeleteKeptPostings(t *testing.T) {
	start, _ := newArchive(t, 20, entriesPerRetention, entriesPerRetention)
	start.prune(PruneOptions{Now: start.now, KeepPostings: new(years)})
	start.advance(entriesPerRetention)
	start.snapshot(DraftOptions{})
	for _, name := range append(start.bucket.Names(postingsDir), start.bucket.Names(snapshotsDir)[0]) {
		for _, lost := range []bool{true, false} {
			w := start.fork(t)
			sound, _ := w.bucket.Get(t.Context(), name)
			if w.alter(name, flipABit); lost {
				must(t, w.bucket.Delete(t.Context(), name))
			}
			expectError(t, w.verify(), name)
			_, err := w.keyless(w.bucket).Prune(t.Context(), PruneOptions{Now: w.now})
			expectError(t, err, name)
			must(t, w.bucket.Put(t.Context(), name, sound))
			w.expectPostings(1, w.Last().Postings)
		}
	}
	for n := int64(1); ; n++ {
		w := start.fork(t)
		faulty, listings := withEmptyListing(w.bucket, n)
		_, _ = w.keyless(faulty).Prune(t.Context(), PruneOptions{Now: w.now}) // it may refuse
		if w.expectPostings(1, w.Last().Postings); listings.Load() < n {
			break
		}
	}
}

func TestAPruneThatCannotWriteKeepsThePostingsAndStillFreesRoom(t *testing.T) {
	w, _ := newArchive(t, 20, entriesPerRetention, entriesPerRetention)
	var freed atomic.Bool
	full := func(relief bool) backuptest.Bucket {
		return w.bucket.With(func(verb, _ string) error {
			if verb == "delete" && relief {
				freed.Store(true)
			} else if verb == "put" && !freed.Load() {
				return errors.New("no space left on device")
			}
			return nil
		})
	}
	o := PruneOptions{Now: w.now, KeepPostings: new(years)}
	_, err := w.keyless(full(false)).Prune(t.Context(), o)
	expectError(t, err, "no snapshot is pruned")
	w.expectPostings(1, w.Last().Postings)

	w.advance(5)
	w.snapshot(DraftOptions{})
	if done, err := w.keyless(full(true)).Prune(t.Context(), o); err != nil || done.Snapshots != 3 {
		t.Errorf("once the old log has made room, the prune gives %+v, %v", done, err)
	}
	w.expectPostings(1, w.Last().Postings)
}

func TestVerifyNamesEachDamagedObjectOfKeptPostings(t *testing.T) {
	start, _ := newArchive(t, 10, entriesPerRetention, entriesPerRetention)
	start.prune(PruneOptions{Now: start.now, KeepPostings: new(years)})
	for _, p := range start.postings().sources[0].pieces {
		w := start.fork(t)
		w.alter(p.name, flipABit)
		expectError(t, w.verify(), p.name)
		expectError(t, w.tryPostings(w.postings(), 1, w.Last().Postings), p.name)
		must(t, w.bucket.Delete(t.Context(), p.name))
		_, err := w.keyless(w.bucket).Verify(t.Context(), false)
		expectError(t, err, p.name)
	}
}

func TestPostingsOfAnEarlierFormatAreKeptToo(t *testing.T) {
	w := newWorld(t)
	for _, entries := range []int{20, entriesPerRetention} {
		w.advance(entries)
		w.Entries[len(w.Entries)-1].Format = format.Fourth
		w.snapshot(DraftOptions{})
	}
	_, err := w.keyless(w.bucket).Prune(t.Context(), PruneOptions{Now: w.now, KeepPostings: new(years)})
	expectError(t, err, "ERR", "format 9")
	expectError(t, w.tryPostings(w.postings(), 1, 1), "ERR", "format 9")

	w.advance(entriesPerRetention)
	w.snapshot(DraftOptions{})
	w.prune(PruneOptions{Now: w.now, KeepPostings: new(years)})
	w.expectPostings(1, w.Last().Postings)
	must(t, w.verify())
}

func TestARunEndsWithItsStripe(t *testing.T) {
	var e posting.Encoder
	e.Follow(5)
	for i := range uint64(4) {
		e.Add(&posting.Posting{Cursor: posting.Cursor{Time: 10 + i, Number: stored.StripePostings - 2 + i}, StartsCommand: true, Kind: posting.Open})
	}
	var runs []string
	_, err := stored.AppendBlockRecords(nil, e.Finish(), 0, func(key, value []byte) {
		b, _ := stored.ParseBlock(key, value)
		runs = append(runs, fmt.Sprint(runOf(b)))
	})
	if got := strings.Join(runs, " "); err != nil || got != "{5-1048573 10 11-1048575} {11-1048575 12 13-1048577}" {
		t.Errorf("the runs are %s: %v", got, err)
	}
}

// keepPostings lets postings lapse between snapshots, amid prunes that fail halfway and histories that are given up.
// After each prune, every snapshot that is young enough must still have all its postings, and no others may be read.
func (s *storm) keepPostings() {
	keep := time.Duration(30+s.dice.IntN(90)) * time.Second
	s.advance(10)
	s.snapshot(DraftOptions{})
	s.prune(PruneOptions{Now: s.now, KeepPostings: &keep})
	taken := map[logpos.Index]bool{}
	steps := []func(){s.beginBackup, s.endBackup, s.endBackup, s.expectNewSnapshot, s.forceARecovery, s.returnToOldDisksBriefly}
	for range 10 {
		time.Sleep(time.Second)
		s.advance(1 + s.dice.IntN(entriesPerRetention))
		steps[s.dice.IntN(len(steps))]()
		s.advance(1)
		if s.dice.IntN(2) == 0 {
			continue
		}
		s.snapshot(DraftOptions{Full: s.dice.IntN(4) == 0})
		for _, snapshot := range s.catalog().Snapshots {
			taken[snapshot.Index] = taken[snapshot.Index] || !s.lost[snapshot.ID]
		}
		var requests atomic.Int64
		failing := s.dice.Int64N(400)
		faulty, _ := withEmptyListing(s.bucket.With(func(_, _ string) error {
			if requests.Add(1) >= failing && failing%2 == 0 {
				return errors.New("the prune was killed")
			}
			return nil
		}), s.dice.Int64N(30))
		_, _ = s.keyless(faulty).Prune(s.t.Context(), PruneOptions{Now: s.now, Keep: time.Duration(s.dice.IntN(6)) * time.Second}) // it may refuse
		p := s.postings()
		for index, ours := range taken {
			if first, last := s.postingsAt(index); ours && time.Duration(s.Last().Uptime-s.Entries[index].Uptime) < keep {
				must(s.t, s.tryPostings(p, first, last))
			}
		}
		for _, source := range p.sources {
			must(s.t, s.tryPostings(p, source.Previous.Number+1, source.Last.Number))
		}
	}
	for len(s.drafts) > 0 {
		s.endBackup()
	}
}

// returnToOldDisksBriefly leaves a snapshot of postings that are then given up, and one of those that take their numbers.
func (s *storm) returnToOldDisksBriefly() {
	s.snapshotALostHistory()
	s.advance(25)
	s.snapshot(DraftOptions{})
}

func TestPruneNeverDeletesAPostingThatIsToBeKept(t *testing.T) {
	for seed := range *storms {
		t.Run(fmt.Sprint("seed ", seed), simtest.Subtest(func(t *testing.T) { newStorm(t, seed).keepPostings() }))
	}
}

func TestPostingsThatARecoveryGaveUpAreNotReadEvenBehindAHole(t *testing.T) {
	start := time.Unix(900_000_000, 0)
	lost, w := newWorld(t), newWorld(t)
	w.bucket, w.Cluster = lost.bucket, lost.Cluster
	lost.churn(30)
	w.churn(30)
	kept := w.Last().Postings
	lost.churn(10)
	lost.snapshot(DraftOptions{})

	w.now = start.Add(time.Minute)
	w.Elect(logpos.Term(logpos.FirstEra * logpos.EraTerms))
	w.churn(3 * entriesPerRetention)
	w.Entries[len(w.Entries)-1].LastFork = kept + 1
	w.snapshot(DraftOptions{})
	for range 2 {
		p := w.postings()
		if len(p.Holes) != 1 || p.Holes[0].First != kept+1 || lost.Last().Postings <= kept {
			t.Fatalf("the recovery kept %d postings, and the holes are %v", kept, p.Holes)
		}
		must(t, w.tryPostings(p, 1, kept))
		w.prune(PruneOptions{Now: w.now, KeepPostings: new(years)})
	}
}

func TestAGapOfTheFeedIsAHole(t *testing.T) {
	w := newWorld(t)
	w.churn(30)
	earlier := w.Last().Times
	w.churn(5)
	last := &w.Entries[len(w.Entries)-1]
	last.Times = last.JoinedWith(earlier)
	w.snapshot(DraftOptions{Leaderless: true})
	p := w.postings()
	_, _, err := p.Period(t.Context(), time.Time{}, time.Time{})
	expectError(t, err, "has a gap")
	expectError(t, w.tryPostings(p, 1, earlier.Postings+1), "has a gap")
	must(t, w.tryPostings(p, 1, earlier.Postings))
}

// The lost snapshot is at a later position than the true one that has the same numbers, and its times are around theirs.
func TestPostingsOfOldDisksAreNotJoinedToLaterOnes(t *testing.T) {
	lost, w := newWorld(t), newWorld(t)
	w.bucket, w.Cluster = lost.bucket, lost.Cluster
	lost.churn(30)
	w.churn(30)
	lost.now = lost.now.Add(time.Millisecond)
	lost.churn(60)
	lost.snapshot(DraftOptions{Full: true})
	w.Elect(w.Term + 50)
	for _, entries := range []int{30, entriesPerRetention - 10} {
		w.churn(entries)
		w.snapshot(DraftOptions{Full: true})
	}
	w.expectPostings(1, w.Last().Postings)
}
