# A prune destroyed a snapshot of format 7 whose manifest was missing for a while

The rules for what a prune deletes have changed since: see [Prune infers nothing](prune-infers-nothing.md).

**Who found it.** An independent model testing backups, as a gap in [the fix for lost manifests](bug-verify-misses-a-lost-manifest.md).

**How it showed.** With real processes in format 7, the newest manifest was moved aside, and `prune --keep 35d` deleted 11 objects and succeeded. Once the manifest was back, its snapshot lacked them. Without the oldest manifest, the log before the next snapshot went too.

**Cause.** Only a receipt shows that a manifest is missing, and there are none before format 8. Prune took whatever no listed manifest refers to for garbage.

**The first fix** (`unclaimed.go`). While some kept snapshot has no receipt, prune leaves what a missing one could need, going by the time at which each object was written.

| written | stays |
|---|---|
| before the oldest kept snapshot | with the log of that time, until that snapshot is older than `--keep` |
| between the oldest and the newest | always |
| after the newest, if that has no receipt | for `--keep`, unless a failed backup has left its traces |

**Tests.** `TestAPruneSparesASnapshotWithNeitherManifestNorReceipt` takes out each of three manifests, and fails without the fix. `TestAPruneStillFreesRoomWithoutReceipts` guards the other side. The run with real processes now deletes nothing, and verifies.

**Cost.** One more listing for each prune. Such a repository keeps some garbage for about `--keep` longer, including that of a backup which failed before it finished any partition. If a copy of the repository has new modification times, the data of pruned snapshots stays for `--keep` after the copying.

## What the first fix left

It still destroyed the newest snapshot if a failed backup had left its traces, or if its data was older than `--keep`. Both exceptions were meant to free a [full repository](bug-full-repository-cannot-be-pruned.md), and neither was a proof. Looking for more such guesses, we found three. An independent model testing the operator's tools found the second of them too. It also showed that an interrupted prune removed a failed backup's traces, after which nothing could free its data for `--keep`.

| the missing snapshot | what prune does now |
|---|---|
| is the newest | keeps all data that was written since the oldest kept snapshot, with no exception |
| seems old, because the storage's clock is behind | takes the oldest snapshot's time from both clocks, and uses the one that keeps more |
| is the only one from before the upgrade, so all that are listed have receipts | always keeps what precedes the oldest snapshot, until that is older than `--keep` |
| was begun before the oldest kept one, and ended after it | deletes no data at all, if some that no manifest refers to was written between that snapshot and the next |

Prune says how much it has kept, and why. Only the operator can know that no manifest will come back, and says so with `--none-missing`. That is the same decision as deleting a receipt in format 8.

**Tests.** `TestAPruneTellsTheNewestSnapshotOfFormat7FromAFailedBackup` and the four cases of `TestAMissingSnapshotOfFormat7IsSpared` fail without this fix. `TestAPruneStillFreesRoomWithoutReceipts` demanded the very deletion that was unsafe, and now gives the operator's word first. A repository that release 1.2.0 wrote, with a killed backup, now verifies after a prune without its newest manifest.

**Cost.** One more listing for each prune. While a snapshot without a receipt is kept, a failed backup's data stays until a later snapshot is older than `--keep`. If it has filled the repository, the prune needs `--none-missing`. In any format, garbage from before the first snapshot stays for `--keep`.

| other way, none of them built | why not |
|---|---|
| Free only what a failed backup's own lists name, or what was written while it ran | The next snapshot builds on exactly those objects |
| Take a failed backup's traces as proof that no snapshot followed, since that would have removed them | A snapshot leaves the traces of a backup that may still be running |
| Write receipts in format 7 too | Release 1.2.0 prunes a manifest and leaves its receipt, which would then pass for a loss and stop our prunes. It also does nothing for the snapshots that exist |

The times were no proof either, and [a rule without them](bug-prune-believes-modification-times.md) has replaced both tables.

Index: availability | a prune destroyed a snapshot of format 7 whose manifest was missing
