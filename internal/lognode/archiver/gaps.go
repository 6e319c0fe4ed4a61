package archiver

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"holdout/internal/clock"
	"holdout/internal/logpos"
	"holdout/internal/storage/backuprepo"
)

// This file has the two ways in which a gap ends. A log that has its entries uploads them. Failing that, a new snapshot makes what follows it restorable.

const (
	// fillEvery is how often a log looks for new gaps.
	fillEvery = 5 * time.Second
	// snapshotAfter gives the other logs time to fill a gap, which costs less than a snapshot.
	snapshotAfter = 30 * time.Second
	// longestSnapshotPause bounds the pause, which doubles while snapshots fail or new gaps keep coming.
	longestSnapshotPause = 8 * time.Minute
)

var errBehindGap = errors.New("this log has not reached the end of the gap")

// fillGaps uploads what other sites had to leave out, as while this log was down or paused.
func (a *Archiver) fillGaps(ctx context.Context) {
	var checked backuprepo.Position
	for clock.Sleep(ctx, fillEvery) {
		repository := a.opened.Load()
		if repository == nil {
			continue
		}
		if dropped := a.dropped.Load(); dropped != nil {
			a.fillFromDropped(ctx, repository, dropped)
		}
		released, _ := a.Released()
		if base := (backuprepo.Position{Era: released.Term.Era(), Index: a.Log.Base().Index}); checked.Compare(base) < 0 {
			checked = base
		}
		if end, err := a.fillAll(ctx, repository, checked, released); err == nil { // otherwise it tries again, and the turns report what ails the repository
			checked = end
		}
		a.checked.Store(uint64(checked.Index))
	}
}

// fillAll returns the end of the archive.
func (a *Archiver) fillAll(ctx context.Context, repository *backuprepo.Repository, from backuprepo.Position, released logpos.Position) (backuprepo.Position, error) {
	gaps, end, err := repository.Gaps(ctx, from)
	for _, gap := range gaps {
		err = errors.Join(err, a.fill(ctx, repository, gap, released))
	}
	return end, err
}

// Spares returns the index up to which no gap can need this log's entries.
// While the repository fails, only a log without a vote keeps any for that, since it may be the one that is cut off.
func (a *Archiver) Spares(nonVoter bool) logpos.Index {
	if !nonVoter && a.Status().Error != "" {
		return math.MaxUint64
	}
	return logpos.Index(a.checked.Load())
}

func (a *Archiver) fill(ctx context.Context, repository *backuprepo.Repository, gap backuprepo.Gap, released logpos.Position) error {
	if released.Index < gap.Next.Last.Index {
		return errBehindGap
	}
	if own, err := a.isOfOwnHistory(ctx, repository, gap, released); !own {
		return err
	}
	for after, fresh := gap.After, gap.Previous.Site == ""; after < gap.Next.After; fresh = false {
		run, err := a.read(after, gap.Next.Last.Index, backuprepo.PieceBytes)
		if err != nil || len(run.Entries) == 0 {
			return err
		}
		// A restore takes the segment that ends first, so one that went on beyond the gap would take the place of Next.
		if i := slices.IndexFunc(run.Entries, func(e backuprepo.Entry) bool { return e.Index >= gap.Next.After && len(e.Data) > 0 }); i >= 0 {
			run.Entries = run.Entries[:i+1]
		}
		wrote, err := repository.InsertSegment(ctx, gap.Next.Last.Era, a.Site, fresh, run)
		if err != nil {
			return err
		}
		after = wrote.Last.Index
	}
	a.Logger.Info("filled a gap in the archive", "after", gap.After, "through", gap.Next.After)
	return nil
}

// isOfOwnHistory reports whether this log passes through both sides of a gap, and every snapshot between them. If not, the gap must stay: see nextRun.
func (a *Archiver) isOfOwnHistory(ctx context.Context, repository *backuprepo.Repository, gap backuprepo.Gap, released logpos.Position) (bool, error) {
	if a.compareEnd(gap.Next, released) != logpos.Contained || gap.Previous.Site != "" && a.compareEnd(gap.Previous, released) != logpos.Contained {
		return false, nil
	}
	for _, s := range gap.Snapshots {
		if about, err := repository.About(ctx, s); err != nil || about.Position.Index != s.Index || a.compare(about.Position, released) != logpos.Contained {
			return false, err
		}
	}
	return true, nil
}

// snapshotAfterGaps has the site that archives take a snapshot, if a gap lasts. The first snapshot of a repository is the operator's.
func (a *Archiver) snapshotAfterGaps(ctx context.Context) {
	pause, since, lastGap := snapshotAfter, time.Now(), time.Now()
	for clock.Sleep(ctx, turnEvery) {
		status := a.Status()
		if !status.Gap || status.Snapshot.IsZero() {
			if since = time.Now(); since.Sub(lastGap) > longestSnapshotPause {
				pause = snapshotAfter
			}
			continue
		}
		if status.Archiving && time.Since(since) >= pause {
			a.Logger.Info("taking a snapshot, so that the writes after the archive's gap can be restored")
			if err := a.TakeSnapshot(ctx); err != nil && ctx.Err() == nil {
				a.Logger.Warn("cannot take a snapshot after the archive's gap, and will try again", "error", err)
			}
			pause, since = min(2*pause, longestSnapshotPause), time.Now()
		}
		lastGap = time.Now()
	}
}
