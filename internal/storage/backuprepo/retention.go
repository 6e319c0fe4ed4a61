package backuprepo

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"holdout/internal/logpos"
)

// A retention says what a prune keeps: a snapshot, all that follows it, and the leaderless snapshots since a time.
type retention struct {
	oldest Snapshot
	since  time.Time
	// sound means that oldest is old enough, is of the log's history and has been read back. Until then nothing before it goes, listed or not.
	sound bool
	// unproven means that a later snapshot would have done, had there been a way to check it.
	unproven bool
}

func (k retention) keeps(s Snapshot) bool {
	return !k.sound || s.Compare(k.oldest.Stamp) >= 0 || s.Leaderless && max(s.Millis, s.writtenMillis) >= k.since.UnixMilli()
}

// present is the earlier of this machine's time and that of the repository's end, so that neither clock alone can make anything seem old.
func (c Catalog) present(now time.Time) time.Time {
	end := c.Snapshots[len(c.Snapshots)-1].Millis
	if n := len(c.Segments); n > 0 {
		end = max(end, c.Segments[n-1].Last.Millis)
	}
	return time.UnixMilli(min(end, now.UnixMilli()))
}

// chooseRetention finds the last snapshot that is old enough, and is proved to make all before it needless.
func (r *Repository) chooseRetention(ctx context.Context, c Catalog, o PruneOptions) (retention, error) {
	candidates := vouched(c.Snapshots)
	if len(candidates) == 0 {
		return retention{}, fmt.Errorf("%s has no snapshot that a leader vouched for, so nothing is pruned; `holdout backup` takes one", r)
	}
	k := retention{oldest: candidates[0], since: c.present(o.Now).Add(-o.Keep)}
	if i := slices.IndexFunc(candidates, func(s Snapshot) bool { return s.Time().After(k.since) }); i >= 0 {
		candidates = candidates[:i]
	}
	// After old disks or a forced recovery, an entry can be newer than a snapshot at a later position.
	firstWanted := slices.IndexFunc(c.Segments, func(s Segment) bool { return !s.Last.Time().Before(k.since) })
	for _, s := range slices.Backward(candidates) {
		wish := retention{oldest: s, since: k.since, sound: true}
		if firstWanted >= 0 && c.Segments[firstWanted].Last.Compare(s.Stamp) < 0 {
			continue
		}
		switch proved, err := r.replacesAllBefore(ctx, c, s); {
		case errors.Is(err, ErrNeedsIdentity): // the earlier ones have no checksums either
			k.unproven = slices.ContainsFunc(c.Snapshots, func(s Snapshot) bool { return !wish.keeps(s) })
			return k, nil
		case err != nil: // an older snapshot and the log after it may be the only way to the kept moments
			return k, fmt.Errorf("nothing is pruned, because the oldest snapshot to keep cannot be read: %w", err)
		case proved:
			return wish, nil
		}
	}
	return k, nil
}

// replacesAllBefore reports whether a snapshot is of the same history as the log that follows it. If so, it fails unless the snapshot is sound.
func (r *Repository) replacesAllBefore(ctx context.Context, c Catalog, s Snapshot) (bool, error) {
	m, err := r.manifest(ctx, s)
	if err != nil {
		return false, err
	}
	if _, relation, err := r.junctionIn(ctx, c, s, positionOf(m.At)); err != nil || relation != logpos.Contained {
		return false, err
	}
	return true, r.readBack(ctx, m)
}
