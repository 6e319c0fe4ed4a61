package repair

import (
	"context"

	"holdout/internal/cluster"
	"holdout/internal/logpos"
	"holdout/internal/store/db"
)

// keptInDispute returns the disputed partitions in which the store is a party, and can stay one through a rebuild. No peer
// offers those. But one shows that the old copy is of its history and lacks no client's write, so it can be inherited: see db.Unchanged.
func (a *Repairer) keptInDispute(ctx context.Context, old *db.DB, atLeast logpos.Index) (kept cluster.PartitionSet) {
	layout := a.layout.Current()
	own, placed := layout.Store(a.self)
	if !placed || old == nil || old.Quarantined() != nil {
		return kept
	}
	offered, positions := old.Bequest()
	durable := old.DurableBequest()
	disputed := layout.Disputed.Intersect(own.Suspect.Union(own.Trusted)).Intersect(own.Partitions).Intersect(offered).Intersect(durable.Partitions)
	if a.databases.IsOldImage(old) { // which is not the copy that was trusted
		disputed = disputed.Without(own.Trusted)
	}
	if disputed.Len() == 0 {
		return kept
	}
	for answer := range a.peers.AskAll(ctx, a.peers.Holders(disputed), atLeast) {
		unchanged := db.Filter(disputed, func(p cluster.Partition) bool { return answer.Unchanged.Since(p, durable.From.Index) })
		if answer.Refusal != nil || unchanged.Len() == 0 {
			continue
		}
		if _, proved := a.peers.ProveHistory(ctx, []cluster.Process{answer.Peer}, answer.At.Position, positions); proved {
			if kept = kept.Union(unchanged); kept == disputed {
				break
			}
		}
	}
	return kept
}

// neverHadInDispute returns the disputed partitions of which a sound database has no copy, as when the layout has added
// one during the dispute. No peer gives those, so a rebuild that waited for them would keep a party's site away for ever.
func (a *Repairer) neverHadInDispute(old *db.DB) cluster.PartitionSet {
	if old == nil || old.Quarantined() != nil || old.FlushedIndex() <= db.Genesis {
		return cluster.PartitionSet{}
	}
	parts := old.Partitions()
	return a.layout.Current().Disputed.Without(parts.Held).Without(parts.Inherited.Partitions).Without(a.layout.Current().Suspected(a.self))
}
