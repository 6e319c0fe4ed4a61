# An idle cluster failed a pipeline of APPENDs to one key

**Who found it.** An independent model testing clients.

**How it showed.** Of 3,000 equal APPENDs of 100 bytes on an idle demo, 1,229 and 1,085 failed in two runs. [The fix for one long value](bug-one-long-value-starves-payments.md), commit 2ba62ea3, made it worse: 2,790 and 2,777 failed, some with UNKNOWN. With a key for each, none did.

**Cause of the regression.** `quote` gave each command what an equal one was last deferred for, and the request kept that. The value had outgrown it when the command ran, so nearly every command was deferred, and all behind it were sent again. In the gateway's test rig, 1,000 APPENDs took 996 deferrals and 289,908 commands. Before that fix they took 9 and 7,016, and the failures probably came from the price of the growing value.

**Its fix.** Each quote looks the remembered need up again. With that alone 1,856 failed, and 1,447 at ef9ce5b. The gateway also took the integer that APPEND returns for a sign of a short value, and now takes it as the value's length.
With both, none failed in one run and 1,658 in another. On busy cores 1,846 failed, and 2,347 at ef9ce5b.

**The wrong guess.** Each APPEND rewrites the whole value and pays for it, so these 3,000 cost 450 MB. We took that for the cause of the remaining failures, and had a test of the price.
But the price only makes the pipeline slow. With a deadline of 1 s, one quiet site served all of it in 6.3 s.

**The cause.** [A long pipeline's deadlines start again](bug-bulk-load-meets-its-deadline.md), unless it has lived through an outage. One tick without a leader counted as that, and on busy cores this load can silence the leader for a moment.
All that was past its first deadline was then refused at once. With a deadline of 3 s and the log stopped for 0.8 s, 324 APPENDs failed, each just after another had been answered.

**The fix.** Only an outage of over half the deadline ends the patience, as the manual already said. None failed in the same run. On a demo with very busy cores and that deadline, three pipelines of 1,900 took 21 to 26 s each, and none failed either.
The stream had a second form of the mistake. It emptied a batch at the deadline that its commands had when they left, so a failover turned them into UNKNOWN. It now empties only a batch for which nobody waits.

**Cost.** A command deep in a pipeline can be answered after its first deadline even if there was a failover meanwhile. An APPEND still costs as much as its value.

**The first case, run again.** On three cores none of the 3,000 failed. The whole demo took 6.9 GiB, as it had passed 6 GiB before the fix. That is the sum over five logs and five stores, each of which handles all 450 MB and took 570 to 710 MiB. The gateway took 75 MiB.
It does not grow with the work. Over three such pipelines in a row, again without a failure, no log passed 722 MiB and no store 961 MiB, within its `store_memory` of 1 GiB.

**Tests.** `TestABulkLoadPastItsFirstDeadlineRidesOutOnlyAShortOutage`, `TestABatchIsNotEmptiedWhileItsClientWaits` and, for the regression, `TestAPipelineOfEqualAPPENDsIsNotSentAgainForEachOfThem`.

Index: availability | an idle cluster fails a pipeline of APPENDs to one key
