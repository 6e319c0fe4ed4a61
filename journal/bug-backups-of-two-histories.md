# A cluster that was formatted again had backups that could not be restored

**How it showed.** We noticed it while reading, and reproduced it in two tests. A cluster keeps its id when it is formatted again from the same file, so it can still write to its old backup location, although the manual asks for a new one.

**Cause.** A repository orders its objects by their positions in the log, and works out what is restorable from their names alone. Two histories have the same positions.

- The new log seemed to continue an old snapshot that lay beyond the end of the old archive. Status then called the present moment restorable. A restore would have stopped at the first segment, because it does check the marks.
- A new snapshot could be placed before the end of the old archive. The command refused only if the snapshot that it built on was ahead of the log, and with `--full` it checked nothing. A restore of the newest moment would then fail, or take a later snapshot of the old cluster.
- While the new log was the shorter, nothing of it was archived, and no error said so.

**Fix.** The objects of a later history now all lie after those of the earlier one, with a gap between them. `holdout backup` refuses while any snapshot or segment is ahead of the leader's log.
An archiver compares the newest snapshot's term and mark with its own log before it starts a new run of segments, and starts beyond a snapshot of another history. A leader that has been behind the archive for 20 s reports that the cluster needs a new location.

| option | why not |
|---|---|
| A random id for each formatting, kept in `repository.json` | Each log is formatted by itself, so they would have to agree on one later. It would also miss a cluster whose disks have all gone back to snapshots. |
| Put the marks of both ends into each name | A snapshot can lie in the middle of a segment that spans several terms, so names still could not prove that the two join. |

**Cost.** A backup makes two more short listings. A leaderless backup is not checked, since no leader can be asked, but no log is ever applied to one.

**Tests.** `TestTheLogOfAClusterThatWasFormattedAgainDoesNotExtendAnOldSnapshot` and `TestNoSnapshotIsAddedBeforeTheEndOfAnotherLogsArchive`. Both failed before the fix.

Index: availability | after a cluster was formatted again, moments were called restorable that were not
