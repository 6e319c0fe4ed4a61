# A host that missed thousands of elections did not come back by itself

**How it showed.** It was the cost of [a lineage that was bounded](bug-fork-is-forgotten.md). An independent review held it against the promise that intact disks come back unattended.

**Cause.** At 4,096 terms a log dropped the older half of its ordinary elections. It then could not prove that a position there was its own, and overwrote nobody who was at one.

**Fix** *(format 6)*. A log keeps every term. A segment may grow to twice its lineage, so that a long one is not written again with every record.

**Weighed, and not built.** To keep terms only while some host may be at one grows just the same while a site is dead, and fails a host on an old disk. A laggard that sets its own folder aside needs a new message, and a full copy.

**Tests.** `TestASiteThatWasAwayForThousandsOfElections` in `voting`, with a mutant, and `TestALineageLongerThanASegmentIsNotWrittenWithEveryRecord` in `wal`.

**Cost.** About 20 bytes for each term that had a leader, for good, in each segment and each snapshot, and 32 in memory. By arithmetic, an election every minute for a year comes to 10 MB,
and a snapshot outgrows the largest frame after some 13 million. Only a cluster that is restored from a backup begins afresh.

**What is left.** A log whose own disk is damaged in every record that has its whole lineage forgets older terms. It overwrites nobody who is at one, and status gives the remedy.

## The attempt to break it

An independent review read where a lineage is written, sent and read back, and found no limit but the frame's, above. Only a segment's first record and a snapshot carry all of it. It ran no new case.

Index: old disks | a host that had missed thousands of elections could not rejoin by itself
