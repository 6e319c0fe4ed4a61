package statements

import (
	"errors"
	"slices"
	"time"

	"holdout/internal/clock"
	"holdout/internal/posting/stored"
	"holdout/internal/storage/blockio"
	"holdout/internal/storage/datadir"
	"holdout/internal/store/pace"
	"holdout/internal/store/pagefile"
)

// fullDiskRest is the pause after a merge that the disk had no room for.
const fullDiskRest = 10 * time.Second

var errNoRoom = errors.New("the disk has too little room for a merge")

// merge replaces some runs by a file with those of their entries that are neither void nor lapsed.
// It tells step how many bytes it has read since the last call, and gives up if that fails.
func (a *archive) merge(parts runs, step func(bytes int) error) error {
	cursors := make([]*cursor, len(parts))
	for i, r := range parts {
		cursors[i] = &cursor{run: r.runData, end: r.Pages, void: r.void}
	}
	horizon := time.Duration(a.horizon.Load())
	someLapsed := slices.ContainsFunc(parts, func(r *run) bool { return r.lapsedShare(horizon) > 0 })
	var made *run
	return a.WriteWhole(func(out *pagefile.Writer) (err error) {
		w, counted := newRunWriter(out, parts.top()), int64(0)
		failure := interleave(cursors, func(entries []stored.Entry) bool {
			if someLapsed {
				entries = slices.DeleteFunc(entries, func(e stored.Entry) bool { return e.Lapses() <= horizon })
			}
			w.add(entries)
			var read int64
			for _, c := range cursors {
				read += c.page * pagefile.PageBytes
			}
			err, counted = errors.Join(out.Err(), step(int(read-counted))), read
			return err == nil
		})
		made = w.finish()
		return errors.Join(failure, err)
	}, func() {
		a.Change(func(all runs) runs { return all.replace(parts, made) })
	})
}

func (a *archive) nudge() {
	select {
	case a.wake <- struct{}{}:
	default:
	}
}

// mergeInBackground is the only goroutine that replaces runs on the disk.
func (a *archive) mergeInBackground() {
	defer close(a.stopped)
	pacer := pace.NewPacer(a.closing, func() float64 { return a.sizes.backlog(a.Current()) })
	for {
		merged, err := a.mergeOnce(pacer, tierCount)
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

// mergeOnce does one merge, of a tier below a given one. A large merge takes minutes, so it does those of lower tiers in between.
func (a *archive) mergeOnce(pacer *pace.Pacer, below int) (merged bool, err error) {
	parts, err := a.pinNextMerge(below)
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
	return true, a.merge(parts, func(bytes int) error {
		if rested, err := pacer.Step(bytes); !rested || err != nil {
			return err
		}
		for {
			if merged, err := a.mergeOnce(pacer, tierOf(parts[0])); !merged || err != nil {
				return err
			}
		}
	})
}

// pinNextMerge keeps the files of the parts open, and no others.
func (a *archive) pinNextMerge(below int) (parts runs, err error) {
	version := a.Pin()
	defer version.Release()
	if parts = a.sizes.nextMerge(version.State, below); parts == nil && below == tierCount {
		parts, err = wasteful(version.State, time.Duration(a.horizon.Load()), time.Duration(a.retention.Load()))
	}
	for _, r := range parts {
		r.Acquire()
	}
	return parts, err
}
