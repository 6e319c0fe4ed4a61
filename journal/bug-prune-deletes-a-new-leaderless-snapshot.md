# Prune deleted a new leaderless snapshot

The rules for what a prune deletes have changed since: see [Prune infers nothing](prune-infers-nothing.md).

**Who found it.** An independent model testing backups.

**How it showed.** An operator saved a site's stores with `--leaderless`, recovered from another site, and took a snapshot. `prune --keep 35d` deleted the first one, which was 13 s old and the only copy of 20 payments.

**Cause.** Prune chose the oldest snapshot to keep among those with a leader, and deleted all at earlier positions without a look at their age.

**Fix.** A leaderless snapshot stays while it is within `--keep`. Its age counts from when its manifest was written, if that is later than its stamp, since the stores may have stood still for weeks. Segments had the same fault: after old disks, one can be newer than a snapshot at a later position. Such a snapshot now replaces nothing.

**Tests.** `TestPruneKeepsALeaderlessSnapshotUntilItIsOld`, `TestASnapshotOfALostHistoryReplacesNothing`.

**Cost.** The room of those snapshots.

Index: backups | prune deleted a leaderless snapshot of seconds ago
