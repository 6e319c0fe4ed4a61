# A prune destroyed a snapshot of format 7 whose manifest was missing for a while

**Partly open.**

**Who found it.** An independent model testing backups, as a gap in [the fix for lost manifests](bug-verify-misses-a-lost-manifest.md).

**How it showed.** With real processes in format 7, the newest manifest was moved aside, and `prune --keep 35d` deleted 11 objects and succeeded. Once the manifest was back, its snapshot lacked them. Without the oldest manifest, the log before the next snapshot went too.

**Cause.** Only a receipt shows that a manifest is missing, and there are none before format 8. Prune took whatever no listed manifest refers to for garbage.

**Fix** ([unclaimed.go](../internal/storage/backuprepo/unclaimed.go)). While some kept snapshot has no receipt, prune leaves what a missing one could need, going by the time at which each object was written.

| written | stays |
|---|---|
| before the oldest kept snapshot | with the log of that time, until that snapshot is older than `--keep` |
| between the oldest and the newest | always |
| after the newest, if that has no receipt | for `--keep`, unless a failed backup has left its traces |

**Tests.** `TestAPruneSparesASnapshotWithNeitherManifestNorReceipt` takes out each of three manifests, and fails without the fix. `TestAPruneStillFreesRoomWithoutReceipts` guards the other side. The run with real processes now deletes nothing, and verifies.

**Cost.** One more listing for each prune. Such a repository keeps some garbage for about `--keep` longer, including that of a backup which failed before it finished any partition. If a copy of the repository has new modification times, the data of pruned snapshots stays for `--keep` after the copying.

## What is still open

The newest snapshot is still destroyed if its manifest is missing and either a failed backup has left its traces, or its data is older than `--keep`. `TestAPruneTellsTheNewestSnapshotOfFormat7FromAFailedBackup` shows the first, and is expected to fail.
The rule also compares the storage's clock with the cluster's, so it protects less if they differ by more than the time between two snapshots.

| other way, none of them built | why not |
|---|---|
| Keep all data that is later than the newest snapshot | A failed backup's unfinished partitions leave objects just like a snapshot's. If they have [filled the repository](bug-full-repository-cannot-be-pruned.md), no later snapshot can be taken, and no prune would ever free them |
| Write receipts in format 7 too | Release 1.2.0 prunes a manifest and leaves its receipt, which would then pass for a loss and stop our prunes. It also does nothing for the snapshots that exist |
