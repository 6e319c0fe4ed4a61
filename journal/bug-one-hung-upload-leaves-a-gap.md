# One upload that hung left a gap in the archive

**Who found it.** An independent model testing the fixes to backups and the books.

**How it showed.** One of two logs got a new disk during an outage of S3. Then one upload of the other hung. The archive got a gap, and 20 of 30 payments could not be restored.

**The cause.** A log that lacked the next entry waited 23 s for another to archive it. That relied on a limit of 20 s for an upload, which [the fix for slow links](bug-archive-never-catches-up-on-a-slow-link.md) removed.

**The fix.** The log asks the others at each turn, and the 23 s count only while none says that it holds the entry. A longer wait alone would not do, since an upload that moves may take any time. The other log's last error is ignored, because during the hung upload it still shows that of the outage. A snapshot from which the short log can go on ends the wait.

**The test.** `TestAnUploadThatHangsLeavesNoGap`. `TestASnapshotEndsTheWaitForALogThatCannotUpload` checks the way out.

**The cost.** If the only log with the entries cannot reach the object store, the archive stands still until that log is trimmed or a snapshot is taken. Entries after a gap could not have been restored before that snapshot either. A log that is silent for 23 s is still not waited for, but [fills the gap when it returns](bug-silent-log-leaves-a-gap.md).

Index: availability | one upload that hung left a gap in the archive
