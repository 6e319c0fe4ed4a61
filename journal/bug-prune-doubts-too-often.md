# Prune frees nothing in more cases than the manual said

This is fixed: see [Prune infers nothing](prune-infers-nothing.md).

**Who found it.** An independent model testing the fixes to prune.

**How it showed.** Prune freed nothing after a successful backup of format 7 during which a store had restarted. In a repository that only ever had format 8, a failed backup's data did the same after `--keep` was raised, or one receipt could not be written. Nothing was lost.

**Cause.** Since [the last fix](bug-prune-believes-modification-times.md), unclaimed data stops a prune unless the receipts prove that no snapshot of format 7 matters. A backup that tries again leaves such data, and nothing records that an earlier prune had the proof. That fix stays, since the old bug destroyed snapshots.

**Still open.** No fix was attempted, for lack of time.

**Test.** `TestAFailedBackupsDataGoesFromARepositoryOfFormat8AfterALongerKeep` is expected to fail.

Index: availability | prune frees nothing in more cases than the manual said
