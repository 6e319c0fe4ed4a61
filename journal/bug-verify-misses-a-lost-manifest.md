# A lost manifest passed verification

**Who found it.** An independent model testing the operator's tools.

**How it showed.** The oldest snapshot's manifest was deleted. The moments before the next snapshot could no longer be restored, but `verify` called the repository sound.

**Cause.** No object refers to a manifest, so a lost one looked like one that had been pruned. For the same reason, a repository without a log silently restored the snapshot before a lost newest one.

**Fix.** From format 8 on, each manifest gets an empty receipt under `receipts/`. It is written after the manifest and pruned before it. `verify` names a manifest that has only its receipt, and a restore that ends before such a snapshot needs `--until`. A prune keeps the receipt for as long as it would have kept the snapshot.

| other way | why not |
|---|---|
| Take segments or data before the oldest snapshot for a sign | An interrupted prune leaves the same |
| Have each manifest name the one before it, and prune record what it deletes | That misses the newest, and a prune of a full repository cannot write |

**Tests.** `TestALostManifestIsNamedUntilItWouldHaveBeenPruned`, `TestARestoreDoesNotSettleForTheSnapshotBeforeALostOne` and `TestNoManifestSeemsLostBesideABackupAndAPrune`. `TestAnInterruptedPruneLeavesEveryKeptMoment` now counts two objects for each snapshot.

**What an independent test of the fix found.** A prune deleted the data of a snapshot whose manifest was missing for a while. It now refuses until the manifest is back, the snapshot is too old to keep, or the operator deletes the receipt.

**Cost.** One more upload for each snapshot, and one more listing for each verification, prune and restore. The loss still goes unnoticed for a snapshot from before format 8, or if the receipt is lost too or was never written.

Index: availability | a lost manifest passed verification
