# A snapshot built on a history that was given up

What this entry left open is settled: see [Snapshots of format 7 are unproven](#snapshots-of-format-7-are-unproven).

**Who found it.** An independent model testing backups.

**How it showed.** All hosts went back to old disks, which gave up 10 payments that a snapshot had. The next snapshot built on that one. Its restore had the ids of the lost payments and lacked those of 20 new ones, so retries paid twice. `verify` passed.

**Cause.** The command asked the leader only for the mark of the base's term. The old disks had that term too, but it ended earlier on them. The question was also asked only before the first pass.

**Fix.** The operation `mark-of` is replaced by `released-history`, which returns the leader's lineage. The command asks for it after each pin. `Draft.Base` gives a base only if `History.Compare` finds both it and the pinned position contained. A command of 1.2.0 gets "unknown operation", and then builds only on the present term, which is safe.

**The other places of this kind.**

| place | finding |
|---|---|
| `Base.precedes` took Unknown for yes | A store has no lineage to ask, and a store of 1.2.0 refuses a request with a new field. Refusing Unknown there would have made every snapshot after an election whole. So the decision is in `Draft.Base` alone, and the store's check, now `fits`, only refuses |
| The archiver | It compared the newest snapshot with its log only when it began a fresh run. If the archive had not reached the lost entries, the new log ran on past the lost snapshot, and status called that restorable. It now compares before every segment |
| `Stamp.Compare` and `Segment.Extends` | They still order names, which have no terms. [junction.go](../internal/storage/backuprepo/junction.go) compares a snapshot with the segment that passes it, for `list`, `verify`, `prune` and a restore. A restore passes over such a snapshot, and prune lets it replace nothing, even if the answer is Unknown |

**What remains.** In a repository of 1.2.0, if the very first segment of the new history passes the lost snapshot, only a key shows the fault, so `list` does not. A snapshot that 1.2.0 has already built wrongly cannot be recognized. The first snapshot of format 8 is whole, so the fault ends there.

Both are open. A name has only the mark of its segment's last entry, so an election within the segment looks just like a lost history. A manifest does not say which snapshot it built on, and a layer has no position. Comparing each snapshot with a replay from an earlier one would show the fault while that one is kept, but has not been tried. `TestNoSpanIsListedFromALostSnapshotThatTheFirstNewSegmentPasses` and `TestASnapshotThatAnEarlierReleaseBuiltOnALostHistoryIsRefused` are expected to fail. They imitate what 1.2.0 wrote.

**Tests.** `TestASnapshotBuildsOnlyOnItsOwnHistory`, `TestTheLogDoesNotPassASnapshotThatOldDisksHaveGivenUp`, `TestASnapshotOfALostHistoryReplacesNothing`.

**Cost.** Each log reads the manifest of each new snapshot, and again every ten minutes. While the leader runs 1.2.0, the first snapshot after an election is whole.

## Snapshots of format 7 are unproven

No check can tell a wrongly built snapshot from a sound one, but the operator knows whether all hosts ever went back to old disks. So `list` and `verify` call every snapshot of format 7 unproven, with the log up to the next snapshot of a later format. A restore from one needs `--unproven`, and its error asks that question. Status asks for a new snapshot while the newest is of format 7. Both expected failures are ordinary tests now.

| other way | why not |
|---|---|
| Compare each snapshot with a replay from an earlier one | It needs the key and the earlier snapshot, which a prune has usually taken. One-off repositories have no log |
| Refuse such snapshots | Nearly all are sound, and one may be the only backup |
| Warn, and restore | A script would go on, and retries would pay twice |

**A wrong guess.** This entry said that the first snapshot of format 8 is whole. That rested on its refusing any base without checksums, and an empty partition has none to lack. If the mixed snapshot had left a partition empty by omitting an id, the next snapshot built on that, and omitted it too. We saw this in the code. Our first test of it passed without the fix, because its payment was later in uptime than the lost snapshot. `TestNoSnapshotBuildsOnAnEmptyPartitionOfFormat7` fails without it. A draft now builds on no partition of format 7.

A snapshot that release 1.3.0 took after such a mixed one can have inherited the gap. That takes old disks under release 1.2.0, and a cluster so small that one of its 256 partitions had no record at all. Its manifest is the same as if that partition were rightly empty, so this is a stated limit, with `TestASnapshotOfFormat8ThatBuiltOnAWronglyEmptyPartitionIsRefused`. `holdout backup --full` ends it, and so does [the first snapshot of format 9](strictness-checked.md#a-limit-that-was-wider-than-its-proof).

**Cost.** `backup list` reads every manifest, since a name has no format.

Index: backups | after old disks, a snapshot built on writes that were given up, and retries paid twice
