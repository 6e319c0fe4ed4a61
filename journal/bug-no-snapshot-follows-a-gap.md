# Nothing took a snapshot after a gap in the archive

**Who found it.** An independent model that compared the manual and the journal with the promises.

**How it showed.** After a forced recovery, or an outage of the object store that outlasted the logs, the archive went on. But none of it could be restored until somebody ran `holdout backup`. A cluster that was destroyed meanwhile lost every write since the gap.

**Cause.** The logs uploaded only segments. Snapshots were [left to the operator's scheduler](backup-repository.md).

**Fix.** Once a gap has lasted 30 s, the log that archives runs the code of `holdout backup`. The 30 s let another log [fill the gap](bug-silent-log-leaves-a-gap.md) instead. The pause doubles up to 8 minutes while snapshots fail or gaps keep coming, so a link that is too slow does not cause one snapshot after another.

We first put this off as a new feature, but it took only two changes beyond that call:

- A log's certificate may now ask for the five operations of a snapshot. They write only to the repository in the store's own cluster file, and logs are trusted with all data already. Exports and all other operations still need an admin.
- A store serves one backup at a time. At the last site, an operator's command would thus have been refused while the log's snapshot ran, so the log's gives way.

A repository's first snapshot is still the operator's, since a log cannot tell a missing one from one that is under way.

**Tests.** `TestWritesBecomeRestorableAgainAfterAGap`, `TestASnapshotThatFailsIsTriedAgainWithLongerPauses`, `TestALogsSnapshotGivesWayToAnOperatorsBackup`, and on real processes `TestAClusterWithKeysTakesASnapshotAfterAGap`.

**Cost.** The operator no longer chooses when that snapshot runs. After a forced recovery it may read the only site, which [slows payments](earlier-measurements.md#the-speed-of-backups). Writes after the gap are still not restorable until it has ended. Processes of release 1.2.0 refuse the log's requests.

Index: availability | nothing took a snapshot after a gap in the archive
