# The old key was needed after its snapshots were pruned

**Who found it.** An independent model testing the operator's tools.

**How it showed.** A scheduled snapshot fell into the rolling restart that changed the recipients. It was for the new key, but a log that had not been restarted archived the entries after it for the old one. The manual then allowed the old key to be thrown away.

**Cause.** A snapshot compared only the stores' recipients with its own.

**Fix.** Each log reports a hash of its recipients. Before it pins a position, `holdout backup` refuses if a log has others. If the keys differ from the newest snapshot's, it also refuses while a voter does not say which it has. A site that neither votes nor answers does not hold it up, or no key could be changed after the loss of a site.
For that case, and for a log that is later started with an old file, a log compares its recipients with the newest snapshot's. A difference shows in status and raises `HoldoutBackupFailing`.

**What we did not do.** Such a log could stop archiving. But it may be the last site, and entries for the old key are better than none.

**Tests.** `TestNoSnapshotIsTakenWhileALogMayArchiveForAnotherKey`, `TestALogSaysIfItArchivesForOtherKeysThanTheSnapshots`.

**Cost.** No snapshot can be taken during that rolling restart. Each backup first asks every log for its status.

Index: backups | after a change of key, the log after a new snapshot was still for the old key
