# A second restore let a reader skip postings

**Found by** an independent model testing the operator's tools, on real processes.

**How it showed.** An operator restored too early a moment, served for a while, and then restored the newest. A reader of the feed got no FORKED. It skipped 20 postings, and kept 3 that were gone.

**Cause.** `givenUp` trusted every bound whose number is below `FirstFork`, and took it for a time. But the first restore had forked at a lower number, and the second history has no record of that.

**Fix.** Once a cluster has had a fork, a bound with a time and a number must be a posting's cursor, whatever the number. `mayBeOfAnotherHistory` has that rule, also for cursors that are too old to check. Adding one to a cursor for XRANGE works where it did.

**Test.** `TestTheCursorsOfAnAbandonedRestoreAreForked`.

**Cost.** After a fork, a made-up pair of a time and a low number gets FORKED. The manual offers no such bound.

**Not covered at first.** A cluster that had never had a fork still took any such pair for a time. [That was fixed later](bug-reader-returns-to-the-original-cluster.md).

Index: availability | a cursor from an abandoned restore was taken for a time
