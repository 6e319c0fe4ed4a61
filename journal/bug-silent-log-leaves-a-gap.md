# A log that was silent for 23 s left a gap in the archive

**Who found it.** The model that fixed [the hung upload](bug-one-hung-upload-leaves-a-gap.md), by reading.

**How it showed.** One of two logs got a new disk during an outage of S3. The other, which alone had the unarchived entries, was down when the outage ended. After 23 s the archive went on with a gap, and that stayed although the log returned with every entry.

**Cause.** Archivers only added to the archive's end. So each had to guess whether a silent log would return.

**Fix.** Every 5 s each log lists the new segments. If one declares a gap whose entries this log has, it uploads them. A longer wait would only move the limit. Waiting for ever would stop the archive whenever a site dies.

Some gaps are made on purpose, to keep two histories apart. So a log fills a gap only if its own history has the segments on both sides, and every snapshot between them.

**A small log was trimmed past a new snapshot.** An independent model had seen this once, and a test reproduced it. A log waited its 23 s even if a new snapshot led into its entries. If it kept less than that, the snapshot was followed by a second gap. Now that a wrong guess can be mended, such a log waits only if another says that it has the missing entries.

**Tests.** `TestALogThatWasSilentFillsTheGap` and `TestASmallLogGoesOnFromANewSnapshotBeforeItIsTrimmed`. `TestAGapIsReportedUntilTheNextSnapshot` and `TestTheLogDoesNotPassASnapshotThatOldDisksHaveGivenUp` fail if a gap between histories is filled.

**Cost.** One more listing by each log every 5 s, and one more in each turn while there is a gap. The gap is reported until the log returns, and may cause a snapshot that proves needless. A log that returns too late to catch up from the leader's needed [a further fix](bug-late-log-drops-the-gaps-entries.md).

Index: availability | a gap stayed although a log had its entries, and a small log was trimmed past a new snapshot
