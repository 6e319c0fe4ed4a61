package backuprepo

import (
	"fmt"
	"testing"
	"time"

	"holdout/internal/lab/known"
	"holdout/internal/logpos"
)

const day = 24 * time.Hour

// tick archives a segment with one entry for each error of the clocks, and returns the index of its first.
func (w *world) tick(clockErrors ...time.Duration) logpos.Index {
	first := w.Last().Index + 1
	for _, ahead := range clockErrors {
		w.SetClocks(ahead)
		w.run(fmt.Sprint("SET k ", w.Last().Index))
	}
	w.archive(w.archived)
	return first
}

// trueTimeAt is what right clocks showed at an index.
func (w *world) trueTimeAt(index logpos.Index) string {
	return time.Unix(0, int64(w.Entries[index].Time)).Format(time.RFC3339Nano)
}

func TestATimeIsRestoredThoughTheClocksWereWrongAtAnother(t *testing.T) {
	for _, wrong := range []time.Duration{day, -day} {
		t.Run(fmt.Sprint(wrong), func(t *testing.T) {
			w := newWorld(t)
			w.tick(0)
			oldest := w.snapshot(DraftOptions{})
			w.tick(0, 0)
			w.tick(0, wrong, 0, 0) // no name shows this
			w.tick(0, 0, wrong)
			w.tick(wrong, wrong)
			w.snapshot(DraftOptions{})
			w.tick(wrong, 0, 0)
			w.tick(0, 0)
			for i := oldest.Index; i <= w.Last().Index; i++ {
				if w.Entries[i].Skew == 0 {
					w.expectRestore(w.timeAt(i), i)
				}
			}
			w.expectRefusal(w.now.Add(time.Hour).Format(time.RFC3339), "after the newest moment")
			w.expectRefusal(w.now.Add(-time.Hour).Format(time.RFC3339), "before the oldest snapshot")
		})
	}
}

func TestATimeThatWrongClocksNeverShowedIsRefused(t *testing.T) {
	for _, wrong := range []time.Duration{day, -day} {
		w := newWorld(t)
		w.tick(0)
		w.snapshot(DraftOptions{})
		w.tick(0, wrong, wrong, wrong, wrong, wrong)
		skipped := w.tick(wrong)
		w.tick(wrong, wrong, wrong, wrong, wrong, 0)
		w.expectRefusal(w.trueTimeAt(skipped), "leapt over it")
	}
}

func TestATimeThatTheClocksShowedTwiceIsRefused(t *testing.T) {
	const back = -2 * time.Second
	w := newWorld(t)
	w.tick(0)
	id := w.snapshot(DraftOptions{}).ID
	w.tick(0, 0, 0, 0, 0, 0)
	first := w.tick(0, 0, 0)
	w.tick(back)
	second := w.tick(back, back, back, back) + 2
	w.expectRefusal(w.timeAt(first), "several moments", fmt.Sprint(id, "-", first, ","), fmt.Sprint(id, "-", second, ","))
}

func TestATimeInAGapIsNotTakenFromWrongClocks(t *testing.T) {
	w := newWorld(t)
	w.tick(0)
	w.snapshot(DraftOptions{})
	for range 10 {
		w.run("SET k unarchived")
	}
	w.archived = w.snapshot(DraftOptions{}).Index
	w.tick(-2 * time.Second)
	again := w.tick(-2*time.Second, -2*time.Second)
	w.expectRefusal(w.timeAt(again), "several moments", "has a gap")
}

func TestAnOutageIsNoLeapOfTheClocks(t *testing.T) {
	w := newWorld(t)
	w.tick(0)
	w.snapshot(DraftOptions{})
	w.tick(day)
	last := w.tick(0)
	w.now = w.now.Add(time.Hour)
	w.tick(0)
	w.expectRestore(w.now.Add(-time.Minute).Format(time.RFC3339), last)
}

func TestATimeOfANewHistoryDoesNotGiveTheEndOfALostOne(t *testing.T) {
	lost, kept := newWorld(t), newWorld(t)
	kept.bucket, kept.Cluster = lost.bucket, lost.Cluster
	kept.run("SET k 1")
	lost.tick(0)
	lost.snapshot(DraftOptions{})
	lost.tick(0, 0, 0)
	kept.Elect(50)
	kept.now, kept.archived = lost.now, kept.Last().Index
	first := kept.tick(0, 0, 0, 0)
	kept.expectRefusal(kept.timeAt(first), "gap")
}

func TestARestartWithClocksAheadIsNotTakenForAnOutage(t *testing.T) {
	w := newWorld(t)
	w.tick(0)
	id := w.snapshot(DraftOptions{}).ID
	stopped, restarted := w.tick(0), w.now
	w.now = w.now.Add(day) // nothing has run through the restart, so the log's own time leaps too
	w.tick(0, 0, 0, 0)
	corrected := w.tick(-day, -day)
	w.expectRestore(w.timeAt(stopped), stopped)
	for _, later := range []time.Duration{time.Second, time.Hour} {
		w.expectRefusal(restarted.Add(later).Format(time.RFC3339Nano), "set back into", fmt.Sprint(id, "-", stopped, ","))
	}
	w.expectRefusal(w.timeAt(corrected), "several moments", fmt.Sprint(id, "-", corrected, ","))
}

// correctedByARestart has an entry with right clocks, and then three with clocks a day behind.
func correctedByARestart(t *testing.T) (w *world, right logpos.Index) {
	w = newWorld(t)
	w.tick(0)
	w.snapshot(DraftOptions{})
	right = w.tick(0)
	w.tick(-day, -day, -day)
	w.now = w.now.Add(day)
	w.tick(-day, -day)
	return w, right
}

func TestARestartThatCorrectsTheClocksIsNotTakenForAnOutage(t *testing.T) {
	w, right := correctedByARestart(t)
	var seen error
	if p, _, err := w.restore(w.trueTimeAt(right + 1)); err == nil && p.At.Index > right+1 {
		seen = fmt.Errorf("it restores a later moment, at position %d", p.At.Index)
	}
	known.Bug(t, "wrong-clocks-mislead-a-restore", "a later moment", seen)
}

func TestARightTimeHasNoRivalThatTheClocksNeverShowed(t *testing.T) {
	w, right := correctedByARestart(t)
	_, _, err := w.restore(w.timeAt(right))
	known.Bug(t, "wrong-clocks-mislead-a-restore", "several moments", err)

	w = newWorld(t)
	w.tick(day)
	w.snapshot(DraftOptions{})
	_, _, err = w.restore(w.timeAt(w.tick(0, 0, 0) + 1))
	known.Bug(t, "wrong-clocks-mislead-a-restore", "several moments", err)
}
