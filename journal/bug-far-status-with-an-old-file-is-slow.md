# From far away, status with an old cluster file took over 2 s

**Found by** an independent model that tested [the fix for distance](bug-far-status-denies-writes.md) on real processes.

**How it showed.** With a file that was one layout old, status took 2.1 to 4.7 s from 220 to 500 ms away. With a current file it took at most 1.6 s.

**Cause.** Distant logs missed the 600 ms for the layout. Status then made three requests in turn: for the statuses, for the layout that they named, and for the statuses again. The last two had no common deadline.

**Fix.** The first requests for the layout stay open, [no process is asked twice](../internal/operator/admin/inquiry.go), and everything ends after 1.8 s.

A process that the file lacks still takes two requests, or six round trips. From 300 ms on, status must therefore be late or go without its answer, and it promises not to be late. It names such processes, and draws no conclusion from their silence. Its first word is then UNKNOWN, unless the other answers show it to be degraded. It still gives the voters, the margin and whether writes go on.

These are real processes under TLS, with a site and an entry point that the file lacks:

| round trip | before | now |
|---|---|---|
| 220 ms | HEALTHY, in 2.04 s | HEALTHY, in 1.36 s |
| 280 ms | HEALTHY, in 2.57 s | HEALTHY, in 1.70 s |
| 240 ms, and a store hangs | DEGRADED, in 2.74 s | DEGRADED, in 1.74 s |
| 300 to 500 ms | HEALTHY, in 2.74 to 4.55 s | "UNKNOWN: writable, 3 of 3 sites voting, can lose 2", in 1.81 s |
| 400 ms, and the only voter is dead | NOT WRITABLE, in 4.42 s | UNKNOWN with the same reason, in 1.81 s |

**Cost.** The last two rows: from 300 ms away, a full verdict takes a file that has every process.

**What we did not do.** A deadline alone would have shown every process as down, since the second collection would have had too little time. Showing only the added ones as down would have told the operator to start processes that run.

**Tests.** `TestAFarStatusWithAnOldFileEndsWithinTwoSeconds` and `TestStatusEndsWithinTwoSecondsThoughALogWithholdsItsLayout` fail without the fix.

Index: availability | from far away, status with an old file took over 2 s
