package repair

import (
	"context"
	"errors"
	"hash/crc32"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"holdout/internal/cluster"
	"holdout/internal/logpos"
	"holdout/internal/store/db"
	"holdout/internal/store/storedir"
)

// A store that is sound, but that its log has left behind, is rebuilt on top of its old files: see db.Inheritance.
//
// Invariant: it inherits only if a peer proves that the old database is of the history that the new one follows,
// and it serves only once every inherited file has passed its checksums. In any other case all is copied.
// The old database is set aside exactly as before a whole copy, so a recovery finds the same in both cases.

// verifiers is how many files are checked at once. One reader does not keep a solid-state disk busy.
const verifiers = 4

// heirDraft is where the new database is made, before the old one has left its place.
func (a *Repairer) heirDraft() storedir.Dir { return a.Dir.Subdirectory("heir") }

// planInheritance returns nil unless a rebuild from start can begin with some of the old database's partitions.
func (a *Repairer) planInheritance(ctx context.Context, old *db.DB, start db.AppliedState, parts *db.PartitionState, peers []cluster.Process, kept cluster.PartitionSet) *db.Heir {
	layout := a.layout.Current()
	if old == nil || old.Quarantined() != nil || old.FlushedIndex() <= db.Genesis {
		return nil
	}
	offered, positions := old.Bequest()
	eligible := offered.Intersect(parts.Assigned).Without(layout.Ruled().Without(kept)) // the scrub has found a wrong copy of those
	if a.databases.IsOldImage(old) {
		a.Log.Warn("copying everything anew, since the disk is an image from before a repair", "position", old.Applied().Position)
		eligible = eligible.Intersect(kept)
	}
	if eligible.Len() == 0 {
		return nil
	}
	lineage, proved := a.peers.ProveHistory(ctx, peers, start.Position, positions)
	if !proved {
		a.Log.Info("copying everything, since no peer proves that the old data is of its history", "position", old.Applied().Position)
		return nil
	}
	return &db.Heir{
		Start: start, Lineage: lineage, Layout: parts.Layout, Assigned: parts.Assigned, Eligible: eligible, Kept: kept,
		Incarnations: old.Partitions().Incarnation,
	}
}

// bequestToPatchWith returns the store's outdated database, and what that has with which a damaged source could be completed.
// It is the previous one if the current one is unfinished, since that may have begun past all that the source has flushed.
func (a *Repairer) bequestToPatchWith(current *db.DB) (*db.DB, db.Inheritance) {
	layout, old := a.layout.Current(), current
	if previous := a.databases.OpenPrevious(); current != nil && current.IsEmptyOrUnfinished() && previous != nil {
		old = previous
	}
	if old == nil || old.Quarantined() != nil || old.FlushedIndex() <= db.Genesis || a.databases.IsOldImage(old) {
		return nil, db.Inheritance{}
	}
	in := old.DurableBequest()
	offered, _ := old.Bequest()
	in.Partitions = in.Partitions.Intersect(offered).Intersect(layout.PartitionsOf(a.self)).Without(layout.Ruled())
	return old, in
}

// returnToPrevious gives up an unfinished database, and makes the previous one current again, so that the next rebuild inherits from that.
func (a *Repairer) returnToPrevious(ctx context.Context, unfinished *db.DB) error {
	a.Log.Warn("beginning the catch-up again from the previous database, since its only source is damaged")
	return a.reopen(unfinished, func() error { return a.makePreviousCurrent(ctx, unfinished) })
}

// makePreviousCurrent is for when the unfinished database is closed.
func (a *Repairer) makePreviousCurrent(ctx context.Context, unfinished *db.DB) error {
	if err := a.setAside(ctx, unfinished); err != nil || !a.Dir.HasPrevious() {
		return err
	}
	return a.Dir.Rename(a.Dir.Previous(), a.Dir.Current())
}

// lineageUpTo asks peers for the terms before a position, which every copy takes over. Otherwise, once all stores had been
// replaced, none could prove the history of one that was away, and that one could never delete its previous database.
func (a *Repairer) lineageUpTo(ctx context.Context, peers []cluster.Process, start logpos.Position) []logpos.Position {
	lineage, _ := a.peers.ProveHistory(ctx, peers, start, nil)
	return lineage
}

// inheriting wraps the disposal of the old database, so that its heir takes its place.
// If the heir cannot be made, the place stays empty, and the rebuild copies everything.
func (a *Repairer) inheriting(heir db.Heir, dispose func() error) func() error {
	return func() error {
		if err := a.removeHeirDraft(); err != nil {
			return err
		}
		in, failure := db.Inherit(a.Environment, a.heirDraft(), heir)
		if failure != nil {
			level := slog.LevelWarn
			if errors.Is(failure, db.ErrNothingToInherit) {
				level = slog.LevelInfo
			}
			a.Log.Log(context.Background(), level, "copying everything, since the old data cannot be used", "why", failure)
			return errors.Join(a.removeHeirDraft(), dispose())
		}
		if err := dispose(); err != nil {
			return err
		}
		a.Log.Info("catching up by difference", "partitions", in.Partitions.Len(), "from", in.From.Position)
		return errors.Join(a.Dir.Rename(a.heirDraft().Current(), a.Dir.Current()), a.removeHeirDraft())
	}
}

func (a *Repairer) removeHeirDraft() error { return a.Dir.Files.RemoveAll(a.heirDraft().Root) }

// verifyInheritance checks the inherited files in the background, while the difference arrives. The disk may have been
// away for long, and the comparison with a peer does not read the archives. Damage quarantines the database.
func (a *Repairer) verifyInheritance(d *db.DB) {
	if a.verifying == d || d == nil || d.Quarantined() != nil || !d.Partitions().Inherited.Unverified {
		return
	}
	a.verifying = d
	check := &verification{began: a.Clock.Monotonic(), total: max(1, d.DiskBytes())}
	a.verification.Store(check)
	a.background.Go(func() {
		defer a.verification.Store(nil)
		workers, ctx := errgroup.WithContext(d.Lifetime())
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(a.running, cancel)()
		for share := range uint32(verifiers) {
			workers.Go(func() error {
				mine := func(name string) bool { return crc32.ChecksumIEEE([]byte(name))%verifiers == share }
				return d.VerifyFilesCounting(ctx, mine, &check.done)
			})
		}
		switch err := workers.Wait(); {
		case d.Lifetime().Err() != nil || a.running.Err() != nil:
		case err != nil:
			_ = d.Check(err)
		default:
			d.Amend(func(parts *db.PartitionState) { parts.Inherited.Unverified = false })
		}
	})
}

// A verification is the progress of verifyInheritance, in bytes.
type verification struct {
	began time.Duration
	total uint64
	done  atomic.Uint64
}

// Verified estimates the share of the inherited files that has been checked, and how long the rest will take.
// Both are zero unless a check is under way. Any goroutine may ask.
func (a *Repairer) Verified() (share float64, left time.Duration) {
	check := a.verification.Load()
	if check == nil || check.done.Load() == 0 {
		return 0, 0
	}
	share = min(0.99, float64(check.done.Load())/float64(check.total))
	left = time.Duration(float64(a.Clock.Monotonic()-check.began) * (1 - share) / share)
	return share, left.Truncate(time.Second) + time.Second
}
