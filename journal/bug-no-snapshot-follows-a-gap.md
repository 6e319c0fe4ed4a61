# Nothing takes a snapshot after a gap in the archive

**Open.** No fix has been tried.

**Who found it.** An independent model that compared the manual and the journal with the promises.

**How it shows.** After a forced recovery, or an outage of the object store that outlasts the logs, the archive goes on. But none of it can be restored until somebody runs `holdout backup`. Status and the alert report the gap.

**Cause.** The logs upload only segments. Snapshots are [left to the operator's scheduler](backup-repository.md).

**What a fix would take.** A log would have to take snapshots itself, which is a new feature.

**Test.** `TestWritesBecomeRestorableAgainAfterAGap` is expected to fail.
