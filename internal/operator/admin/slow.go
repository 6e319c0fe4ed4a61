package admin

import (
	"maps"
	"slices"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/voting"
)

const (
	// slowStoreSync is well above what a busy disk takes, and below the 250 ms from which a store's redo log falls behind.
	slowStoreSync = 100 * time.Millisecond
	// slowCoreWait is more than the 10 ms for which Go lets one goroutine keep a core.
	slowCoreWait = 15 * time.Millisecond
)

// slowParts names the disks and the processors that are slow. The cluster works around each, so none costs redundancy by itself.
func (a answers) slowParts(c *cluster.Cluster, leader voting.Survey) (list concerns) {
	const runbook, slowDisk = "HoldoutWritesSlow", "The disk of %s takes %d ms to sync. Mend it, or take other work off it."
	for _, h := range slices.Sorted(maps.Keys(leader.Slow)) {
		list.notice(runbook, slowDisk, c.VoterAt(h), leader.Slow[h].Milliseconds())
	}
	for _, p := range slices.Sorted(maps.Keys(a.stores)) {
		if sync := a.stores[p].SyncSeconds; sync > slowStoreSync.Seconds() {
			list.notice(runbook, slowDisk, p, int(1000*sync))
		}
		if wait := a.stores[p].CoreWaitSeconds; wait > slowCoreWait.Seconds() {
			list.notice(runbook, "%s waits %d ms for a processor. Look for a CPU quota, or for other work on its machine.", p, int(1000*wait))
		}
	}
	return list
}
