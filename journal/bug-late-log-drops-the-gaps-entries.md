# A log that returned late dropped the entries of a gap

**Who found it.** An independent model testing the operator's tools. [An earlier fix](bug-silent-log-leaves-a-gap.md) had counted it as a cost.

**How it showed.** A log returned with every entry of a gap, after the leader had been trimmed past its end. The gap stayed for good, although the manual says that such a log fills it.

**Cause.** A log that cannot catch up starts over at the leader's position. It did so within a second, before its archiver had looked for gaps.

**Fix.** Just before it starts over, the log gives its archiver a read-only view of its committed entries. Their files are not trimmed until the archive has passed them and its gaps among them are filled, or the log has twice `log_size`. The segment after a gap may end beyond those entries, so its history is checked against the lineage of the new log.

**What we did not do.** The log could have put off starting over until the upload had ended. But a site's return would then wait for the object store.

**A wrong guess.** We first checked the history with the old entries alone, and thought that a log would seldom end within the segment after the gap. That segment has up to 1 MiB, which is minutes of a quiet cluster.

**Tests.** `TestALogThatStartsOverStillFillsAGap` and `TestFrozenEntriesOutlastAResetButNotATrim`. The former first had logs of 1 MiB, and failed with the fix too. It passes with 4 MiB, and now checks that the gap does not outgrow the stopped log while the cluster idles.

**What an independent test of the fix found.** If 256 MiB followed while the old files were kept, a restart skipped the segment with the reset, and the log claimed entries that it never had. The old files now go after 128 MiB. At first only that count had a test, so the rule could have been removed unnoticed. `TestDroppedEntriesAreGivenUpBeforeTheyCanHideAReset` now fails without it. [An absent store could hide the reset too](bug-absent-store-hides-the-reset.md).

**Cost.** With backups, a log that starts over keeps its old files for about 5 s longer, and 16 bytes of memory for each entry. The view is not on disk, so a log that restarts again before the upload has ended fills no more.

Index: availability | a log that returned late dropped the entries of a gap
