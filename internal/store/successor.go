package store

import (
	"context"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/store/db"
	"holdout/internal/store/storedir"
	"holdout/internal/store/transfer"
)

// A layout alone never deletes data. It may rest on a report from a disk that has
// died since, or stem from a cluster file that was written by hand. So a partition
// that it has taken away first lingers, for the reads that are on their way. Then it
// is followed and offered like any other, until some store that is to keep it says
// that it has it on its disk and in a checkpoint, and has passed through this one's position.

// successorSearch is the applier's. One search runs at a time.
type successorSearch struct {
	running bool
	nextAt  time.Duration
	warned  bool            // of the partitions that are being kept now
	found   chan succession // has room for the one
}

// succession is what a search has found.
type succession struct {
	askedAt      time.Duration
	safe, unsafe cluster.PartitionSet
}

// lingered is the held partitions that the layout has taken away, and that had lingered by some time.
func (a *applier) lingered(d *db.DB, by time.Duration) cluster.PartitionSet {
	parts := d.Partitions()
	return db.Filter(parts.Held.Without(parts.Assigned), func(p cluster.Partition) bool { return by >= a.dropAt[p] })
}

func (a *applier) seekSuccessors(ctx context.Context, d *db.DB) {
	now := a.Clock.Monotonic()
	leaving := a.lingered(d, now)
	if leaving.Len() == 0 || a.search.running || now < a.search.nextAt {
		return
	}
	a.search.running = true
	go func() {
		held := storedir.Contents{At: d.Applied().Position, Partitions: leaving}
		unsafe := held.Unproved(a.peers.FindSuccessors(ctx, transfer.SuccessorSearch{Of: held, Among: a.peers.Holders(leaving)}))
		a.search.found <- succession{now, leaving.Without(unsafe), unsafe}
	}()
}

// handOn drops what a search has found a successor for, unless a layout has given it back meanwhile.
// It waits for the own log: while that is away, a recovery may take the successor back to before it had the partition.
func (a *applier) handOn(found succession) {
	fed := a.logHeardAt.Load() != 0 && a.logSilence() < a.Tuning.KeepVersions
	if d := a.databases.Current(); fed && d != nil && d.Quarantined() == nil {
		a.obey(d)
		a.drop(d, found.safe.Intersect(a.lingered(d, found.askedAt)), "the layout has taken them away, and another store has them")
	}
	if found.unsafe.Len() > 0 && !a.search.warned {
		a.Log.Warn("keeping partitions that the layout has taken away, until another store has them", "partitions", found.unsafe)
	}
	a.search.running, a.search.warned, a.search.nextAt = false, found.unsafe.Len() > 0, a.Clock.Monotonic()+a.Tuning.CopyRetry
}
