# Prune kept a history that was given up, and deleted the true one

**Who found it.** An independent model testing backups across forced recoveries.

**How it showed.** A recovery was forced from a site that was 75 s behind, and a snapshot followed. The lost site turned up, and the operator went back to it by the manual. `prune --keep 60s` then deleted the log of the true history up to its last payment. The present state was safe, but the way back to before a bad batch was gone.

**Cause.** A snapshot's age is the newest one's uptime less its own. The abandoned snapshot had the stale site's low uptime, so it seemed old, and it sorts after the whole first era, which it therefore replaced.

**Fix.** A snapshot from between two recoveries replaces nothing from before the first. Those go once a snapshot of the last era is old enough.

We did not try to prove which history the second recovery went on from. Without a key, the names in a repository do not always show that, and the plain rule errs towards keeping.

**Cost.** After two recoveries within `--keep`, the repository keeps up to that much more, once.

**Test.** `TestASnapshotOfAnAbandonedRecoveryReplacesNothing`.

Index: backups | after going back to a history that a recovery had set aside, prune deleted its recent moments
