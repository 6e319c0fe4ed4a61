package admin

import (
	"fmt"
	"slices"
	"time"

	"holdout/internal/api/logapi"
	"holdout/internal/cluster"
	"holdout/internal/format"
	"holdout/internal/voting"
	"holdout/internal/wire"
)

// slowStoreSync is well above what a busy disk takes.
const slowStoreSync = 100 * time.Millisecond

// slowParts names the disks and the processors that are slow. The cluster works around each, so none costs redundancy,
// but for a store that is passed over at one of the last two sites.
func (a answers) slowParts(c *cluster.Cluster, view *logapi.Status) (list concerns) {
	const runbook = "HoldoutWritesSlow"
	leader := view.Outlook.Voting
	var starved []cluster.Process
	var least uint8 = 100
	for _, p := range c.Processes() {
		var sync time.Duration
		var starvation uint8
		if p == c.VoterAt(c.HostOf(p.Place())) {
			sync, starvation = leader.Slow[c.HostOf(p.Place())], leader.Short[c.HostOf(p.Place())] // a log's own word is later, and tells it from its stores
		}
		if log := a.logs[p.Place()]; log != nil && p.Role() == cluster.RoleLog {
			starvation = log.Starvation
		}
		if store := a.stores[p]; store != nil {
			if starvation = store.Starvation; store.SyncSeconds > slowStoreSync.Seconds() {
				sync = time.Duration(store.SyncSeconds * float64(time.Second))
			}
		}
		if view.Store(p).PassedOver && slices.Contains(view.Voters, p.Place()) {
			list = append(list, Concern{Runbook: runbook, Degrades: len(view.Voters) <= 2, Text: fmt.Sprintf(
				"Writes go on without the redo log of %s, which is over %.0f s behind. Until it has caught up, it is no copy that outlives %s, "+
					"and writes would stop without the other copies. Mend its disk.", p, wire.CrashLossBound.Seconds(), cluster.LogAt(p.Place()))})
		} else if a.redoLogLags(p) {
			list.notice(runbook, "The redo log of %s is %.0f s behind. Writes wait for it unless another voter's stores keep up.", p, a.stores[p].RedoLagSeconds)
		}
		if sync != 0 {
			list.notice(runbook, "The disk of %s takes %d ms to sync. Mend it, or take other work off it.", p, sync.Milliseconds())
		}
		if starvation >= voting.Starved {
			starved, least = append(starved, p), min(least, starvation)
		}
	}
	if starved != nil {
		list.notice(runbook, "For %d%% of the time or more, %s cannot run. Look for a CPU quota, or for other work on the same machine.", least, andProcesses(c, starved))
	}
	return list
}

func (a answers) redoLogLags(p cluster.Process) bool {
	return a.stores[p] != nil && a.stores[p].RedoLagSeconds > wire.CrashLossBound.Seconds()
}

// awaitedRedoLogs names the stores that a leader which takes writes is waiting for. It waits for none whose partitions a voter's other store keeps up with.
func (a answers) awaitedRedoLogs(c *cluster.Cluster, view *logapi.Status) (stores []cluster.Process) {
	if !view.Writable || c.Format < format.Sixth {
		return nil
	}
	var keptUp cluster.PartitionSet
	for _, site := range view.Voters {
		for _, p := range c.Stores(site) {
			if a.redoLogLags(p) {
				stores = append(stores, p)
			} else if a.stores[p] != nil || view.Store(p).InTouch {
				keptUp = keptUp.Union(c.PartitionsOf(p))
			}
		}
	}
	if stores = slices.DeleteFunc(stores, func(p cluster.Process) bool { return c.PartitionsOf(p).Without(keptUp).Len() == 0 }); len(stores) == 0 {
		return nil
	}
	return stores
}
