# The time left for a copy ignored a busy account

**Who found it.** The model that ran [3 TB](three-terabytes.md). Status promised under a minute when eight were left.

**Cause.** A receiver took every partition to be as large as those that had arrived. But the index of an account's statement lies in one partition, and an entry of 2 or 3 bytes on disk takes 21 on the wire. Once that partition had passed the average, it counted as nearly done until its end.

**Fix.** From format 8, a source's offer says how many bytes the busy accounts add to each partition. It counts the pages of the index that have only one account. The fences show those, and the numbers that a page spans show how many entries it has, so no page is read. For a catch-up, only pages after the receiver's position count.

**Cost.** Each offer for a copy passes over the fences, which are a 256th of the index and stay in memory. We have not measured that at 3 TB.

**What it leaves out.** The estimate misses up to two pages of an account in each sorted run. Our first test had only 100,000 entries, and the estimate was then 22% short, or 0.5 MB. The time also assumes that the last stream is as fast as all were together, until the measured rate has fallen.

**Test.** `TestTheEstimateOfACopyCountsABusyAccount` wants the first estimate within a fifth of the bytes that come, for 400,000 entries. Without the fix, status expects 0.19 MB of 8.4.

Index: availability | status left a busy account's index out of the time that a copy had left
