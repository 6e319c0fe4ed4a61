# A scheduled backup undid a full one

**Who found it.** An independent model testing backups.

**How it showed.** `verify` named a damaged object, and the operator ran `holdout backup --full`. The scheduled backup began meanwhile, and built on the damaged snapshot. Its position was the later, so all further backups built on it. After a prune, nothing could be restored.

**Cause.** A draft chose the base at the latest position, and nothing told it that another draft was replacing that base.

**Fix.** A draft's marker says whether it is full. Each draft writes its marker before it lists the others, so at least one of two sees the other.

- An incremental draft that sees a full one builds only on that one's partitions, or on what lies at a later position.
- A full draft withdraws the incremental drafts that it sees, before it chooses its position. Their commands begin anew by themselves.

Release 1.2.0 never reads a marker's text, so this does not wait for format 8.

**What we did not do.** We first thought of a generation number in each manifest. The next backup could then prefer the full snapshot, but the newest snapshot would be damaged until then. A lock would have stopped all scheduled backups for the hours that a full one takes, and for a day after one was killed.

**Tests.** `TestNothingBuildsOnWhatAFullSnapshotReplaces`, `TestABackupThatAFullOneDisplacesBeginsAnew`.

**Cost.** The first backup beside a full one also sends the partitions that the full one has not finished.

Index: backups | a backup beside `--full` carried the damaged object forward
