# A full repository could not be pruned

The rules for what a prune deletes have changed since: see [Prune infers nothing](prune-infers-nothing.md).

**Who found it.** An independent model testing the operator's tools.

**How it showed.** The repository's disk filled during a backup. Prune deleted no data because of that backup's marker, and said to try after the next backup, which had no room.

**Cause.** A backup that failed left its marker, so that the next could build on its partitions. Prune could not tell it from one that was running.

**Fix.** A backup that fails empties [its pulse](bug-scheduled-backup-kills-a-full-one.md), which takes no room. The next backup can still build on it, but a prune that comes first withdraws it. If even that write fails, or before format 8, the backup withdraws itself. One that was interrupted or killed keeps its work for a day, as before.

**What we did not do.** The backup could delete its marker, and the next could build on drafts without one. But a paused backup that a prune has withdrawn goes on listing partitions whose layers that prune is deleting.

**Test.** `TestOnlyAnInterruptedDraftHoldsUpPrune`.

**Cost.** After a failed backup and a prune, the next backup sends those partitions again.

While a snapshot from before format 8 is kept, such a prune needs `--none-missing`, because [the data could be a snapshot's](bug-prune-without-a-receipt.md#what-the-first-fix-left).

Index: backups | prune waited for a backup that had no room
