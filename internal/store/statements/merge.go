package statements

import (
	"errors"
	"math/bits"
	"slices"
	"time"

	"holdout/internal/clock"
	"holdout/internal/posting/stored"
	"holdout/internal/storage/blockio"
	"holdout/internal/storage/datadir"
	"holdout/internal/store/pagefile"
)

// sizes are counts of entries. Tests use smaller ones.
type sizes struct {
	small uint64 // a run with fewer is merged by Append, which thereby never waits for more than a few milliseconds
	// No merge makes a run with more than largest entries, and a run of half that is merged no further.
	// That bounds the room that a merge needs, and lets the oldest runs lapse whole.
	largest uint64
}

var defaultSizes = sizes{small: 1 << 15, largest: 1 << 28}

func (s sizes) isSmall(r *run) bool { return r.count < s.small }

const (
	// A tier has the runs whose sizes lie between two powers of fanIn. Once it has fanIn of them, they are merged.
	// So each tier writes every entry once more, and has up to fanIn-1 runs for a statement to look in.
	fanInBits = 3
	fanIn     = 1 << fanInBits
	// maxParts lets the merges catch up after a copy from a peer has made many runs at once.
	maxParts = 64

	// A run is rewritten by itself once this share of it is waste.
	wasteToRewrite = 0.25
	// That is not worth while for a run that will lapse whole within this share of the retention.
	runsPerRetention = 8

	// A merge in the background rests after so many entries, which take about a millisecond. It syncs
	// in small steps too, so that the log's syncs never wait behind a large one.
	entriesPerRest = 1 << 15
	mergeRest      = 500 * time.Microsecond
	restsPerSync   = 8
	// fullDiskRest is the pause after a merge that the disk had no room for.
	fullDiskRest = 10 * time.Second
)

func tierOf(r *run) int { return (bits.Len64(r.count) - 1) / fanInBits }

// nextMerge picks the oldest runs of the lowest tier that is full, among the small runs or among the others.
func (s sizes) nextMerge(all runs, small bool) runs {
	var tiers [64/fanInBits + 1]runs
	for _, r := range slices.Backward(all) {
		if s.isSmall(r) == small && r.count < s.largest/2 {
			tiers[tierOf(r)] = append(tiers[tierOf(r)], r)
		}
	}
	for _, tier := range tiers {
		if len(tier) < fanIn {
			continue
		}
		n := 0
		for count := uint64(0); n < min(len(tier), maxParts) && count+tier[n].count <= s.largest; n++ {
			count += tier[n].count
		}
		return tier[:n]
	}
	return nil
}

// merge writes the entries of some runs that are neither void nor lapsed. It stops if goOn, which it calls now and then, fails.
func (a *archive) merge(parts runs, w *runWriter, goOn func() error) (err error) {
	cursors := make([]*cursor, len(parts))
	for i, r := range parts {
		cursors[i] = &cursor{run: r.runData, end: r.Pages, void: r.void}
	}
	horizon, seen := time.Duration(a.horizon.Load()), 0
	failure := interleave(cursors, func(e stored.Entry) bool {
		if e.Lapses() > horizon {
			w.add(e)
		}
		if seen++; seen%entriesPerRest == 0 {
			err = goOn()
		}
		return err == nil
	})
	return errors.Join(failure, err)
}

func (a *archive) mergeSmallRuns() error {
	for {
		version := a.Pin()
		parts := a.sizes.nextMerge(version.State, true)
		var err error
		if parts != nil {
			err = a.writeSmall(parts, parts.top(), func(w *runWriter) error { return a.merge(parts, w, func() error { return nil }) })
		}
		if version.Release(); parts == nil || err != nil {
			return err
		}
	}
}

func (a *archive) nudge() {
	select {
	case a.wake <- struct{}{}:
	default:
	}
}

var errNoRoom = errors.New("the disk has too little room for a merge")

// mergeLargeRuns is the only goroutine that replaces runs which are not small.
func (a *archive) mergeLargeRuns() {
	defer close(a.stopped)
	for {
		merged, err := a.mergeOnce()
		switch {
		case a.closing.Err() != nil:
			return
		case errors.Is(err, errNoRoom) || blockio.Full(err): // statements only get slower meanwhile
			clock.Sleep(a.closing, fullDiskRest)
		case err != nil:
			a.options.Failed(err)
			return
		case !merged:
			select {
			case <-a.wake:
			case <-a.closing.Done():
			}
		}
	}
}

func (a *archive) mergeOnce() (merged bool, err error) {
	parts, err := a.pinNextMerge()
	if parts == nil {
		return false, err
	}
	var pages int64
	for _, r := range parts {
		defer r.Release()
		pages += r.Pages
	}
	if datadir.Room(a.options.Files, a.options.Dir) < 2*pages*pagefile.PageBytes {
		return false, errNoRoom
	}
	var made *run
	return true, a.WriteWhole(func(out *pagefile.Writer) error {
		w, rests := newRunWriter(out, parts.top()), 0
		err := a.merge(parts, w, func() error {
			if !clock.Sleep(a.closing, mergeRest) {
				return a.closing.Err()
			}
			if rests++; rests%restsPerSync == 0 {
				return out.Sync()
			}
			return nil
		})
		made = w.finish()
		return err
	}, func() {
		a.Change(func(all runs) runs { return all.replace(parts, made) })
	})
}

// pinNextMerge keeps the files of the parts open, and no others, because a merge may take many seconds.
func (a *archive) pinNextMerge() (parts runs, err error) {
	version := a.Pin()
	defer version.Release()
	if parts = a.sizes.nextMerge(version.State, false); parts == nil {
		parts, err = a.wasteful(version.State)
	}
	for _, r := range parts {
		r.Acquire()
	}
	return parts, err
}

// wasteful finds a run that is worth rewriting by itself.
func (a *archive) wasteful(all runs) (runs, error) {
	horizon, soon := time.Duration(a.horizon.Load()), time.Duration(a.retention.Load())/runsPerRetention
	for _, r := range all {
		if a.sizes.isSmall(r) {
			continue
		}
		waste, err := r.voidShare()
		if err != nil {
			return nil, err
		}
		if r.top.Lapses() > horizon+soon && waste+r.lapsedShare(horizon) >= wasteToRewrite {
			return runs{r}, nil
		}
	}
	return nil, nil
}
