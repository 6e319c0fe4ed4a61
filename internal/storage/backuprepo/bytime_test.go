package backuprepo

import (
	"flag"
	"fmt"
	"math/rand/v2"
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
	id := w.snapshot(DraftOptions{}).ID
	w.tick(day)
	last := w.tick(0)
	w.now = w.now.Add(time.Hour)
	w.tick(0)
	named := fmt.Sprint(id, "-", last)
	w.expectRefusal(w.now.Add(-time.Minute).Format(time.RFC3339), "was down", named+",")
	w.expectRestore(named, last)
	w.expectRestore(w.timeAt(last), last)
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
		w.expectRefusal(restarted.Add(later).Format(time.RFC3339Nano), "leapt while it restarted", fmt.Sprint(id, "-", stopped, ","))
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
	w.expectRefusal(w.trueTimeAt(right+1), "leapt while it restarted")
}

// Right clocks and then slow ones leave the same archive as fast clocks and then right ones.
func TestARightTimeHasNoRivalThatTheClocksNeverShowed(t *testing.T) {
	w, right := correctedByARestart(t)
	_, _, err := w.restore(w.timeAt(right))
	known.Limit(t, "wrong-clocks-mislead-a-restore", "several moments", err)

	w = newWorld(t)
	w.tick(day)
	w.snapshot(DraftOptions{})
	_, _, err = w.restore(w.timeAt(w.tick(0, 0, 0) + 1))
	known.Limit(t, "wrong-clocks-mislead-a-restore", "several moments", err)
}

func TestATimeThatOnlyWrongClocksShowedIsRefused(t *testing.T) {
	const ahead = 3 * time.Second
	w := newWorld(t)
	w.tick(0)
	w.snapshot(DraftOptions{})
	for range 20 {
		w.tick(ahead)
	}
	due := w.Last().Index - 3
	var seen error
	if p, _, err := w.restore(w.trueTimeAt(due)); err == nil && p.At.Index != due {
		seen = fmt.Errorf("it restores another moment: position %d, and not %d", p.At.Index, due)
	}
	known.Limit(t, "wrong-clocks-mislead-a-restore", "another moment", seen)
}

// The log of a healthy cluster commits at least every second, with or without writes. Its time of day can step a little, as when the leader changes.
func TestEveryTimeOfAnIdleClusterIsRestored(t *testing.T) {
	w := newWorld(t)
	w.tick(0)
	first := w.snapshot(DraftOptions{}).Index
	for i, pause := range []time.Duration{25 * time.Millisecond, time.Second, 25 * time.Millisecond, longestStep - 200*time.Millisecond} {
		w.now = w.now.Add(pause)
		w.SetClocks(time.Duration(i) * 200 * time.Millisecond)
		w.Run(w.now)
	}
	w.archive(w.archived)
	for i := first; i < w.Last().Index; i++ {
		from, to := newPosition(0, 0, w.Entries[i].Times).Millis, newPosition(0, 0, w.Entries[i+1].Times).Millis
		for _, millis := range []int64{from, from + 1, (from + to) / 2, to - 1} {
			w.expectRestore(Position{Millis: millis}.String(), i)
		}
	}
}

var clockSeeds = flag.Uint64("clocks", 40, "how many histories TestNoClocksGiveAMomentThatTheyDidNotShow tries")

// Clocks are set, and clusters restart with other clocks, at random. Each entry's true time is then asked for.
func TestNoClocksGiveAMomentThatTheyDidNotShow(t *testing.T) {
	var right, refused, shownByWrongClocks int
	for seed := range *clockSeeds {
		w := newWorld(t)
		truth, everWrong := w.sufferClocks(rand.New(rand.NewPCG(seed, 3)), seed%10 != 0)
		r := w.reader()
		for index, at := range truth {
			p, err := r.Resolve(t.Context(), Target{kind: byTime, at: Position{Millis: at.UnixMilli()}})
			switch {
			case err == nil && p.At.Index == index:
				right++
			case !everWrong:
				t.Fatalf("seed %d: with right clocks, the time of position %d gives %+v, %v", seed, index, p, err)
			case err != nil:
				refused++
			case at.Sub(p.Position.Time()).Abs() <= longestStep:
				shownByWrongClocks++
			default:
				t.Fatalf("seed %d: %v is the time of position %d, but gives position %d, of %v", seed, at, index, p.At.Index, p.Position)
			}
		}
	}
	t.Logf("right %d, refused %d, another moment at which wrong clocks showed that time %d", right, refused, shownByWrongClocks)
	if right < refused/2 {
		t.Error("too many times are refused")
	}
}

// sufferClocks makes a history with outages, and returns the true time of each entry.
func (w *world) sufferClocks(dice *rand.Rand, mayBeWrong bool) (truth map[logpos.Index]time.Time, everWrong bool) {
	w.tick(0)
	w.snapshot(DraftOptions{})
	truth = map[logpos.Index]time.Time{}
	var wrong, leapt time.Duration // by how much the clocks, and the log's own time, are ahead
	for range 14 {
		next := []time.Duration{0, 0, 0, day, -day, time.Hour, -10 * time.Second}[dice.IntN(7)]
		if !mayBeWrong {
			next = 0
		}
		switch dice.IntN(5) {
		case 0:
			wrong = next
		case 1: // a restart, which only the time of day can measure
			outage := time.Duration(1+dice.IntN(100)) * time.Minute
			seen := max(0, outage+next-wrong)
			w.now, leapt, wrong = w.now.Add(seen), leapt+seen-outage, next
		}
		everWrong = everWrong || wrong != 0
		first := w.tick(wrong-leapt, wrong-leapt, wrong-leapt)
		for i := first; i <= w.Last().Index; i++ {
			truth[i] = time.Unix(0, int64(w.Entries[i].Time)).Add(-leapt)
		}
	}
	return truth, everWrong
}
