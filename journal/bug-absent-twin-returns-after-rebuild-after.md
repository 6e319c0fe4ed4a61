# The twin of a losing copy escaped suspicion, because nothing was placed on it

**Found by** an independent model testing recent fixes, on real processes.

**How it showed.** A store had been filled from a wrong copy, and was then down for longer than `rebuild_after`. The wrong copy lost, to a majority or to `--trust`. The store returned, was given its partitions back, and paid from the wrong balances.

**Cause.** A decision [suspects the absent copies](bug-absent-twin-of-a-losing-copy-pays.md), but it looked for them in the layout. The layout says what a store should hold, and not what its disk has kept. Adding a store or keeping fewer copies takes partitions away too.

**Fix.** A majority's decision suspects every store that it has not heard, unless that is in service and reports no copy. The planner applies `--trust` without reports, so it suspects every other store, and the scrub's next look clears those that have none.
Such stores get no vote in a dispute that is still undecided.

**Cost.** A finding stays `repairing` while any store that was out of service at the decision is away, even one that never held the partition. `holdout store drain` ends that.

**Tests.** Two new cases of `TestRulingsOutlastLeadersAndAbsences` fail without the fix. So does `TestTrustSuspectsAStoreFromWhichThePartitionWasTaken`, with an added store and with fewer copies.

## A live store that kept the twin only in a checkpoint

**Found by** reading the fix above, and then reproduced with real logs and stores in virtual time.

**How it showed.** A store dropped a partition while its neighbour was down, so its checkpoints kept the copy. A majority then decided against another copy, and passed the store over. A recovery of that site would have gone back to the checkpoint. A previous database could likewise have supplied a peer.

**Cause.** A store reported such remnants only for partitions in which it was suspect already.

**Fix.** From format 8 on every report lists them, and a decision suspects a store that has one. A store whose present copy is trusted also deletes the checkpoints that have an earlier one.
We could have suspected every store, as `--trust` does, which needs no format. But each would then count as repaired, and [its old disk images](bug-losing-copy-returns-after-rebuild-after.md) would be useless after a repair anywhere.

**Cost.** A finding stays `repairing` until every store that lacks the partition has deleted its previous database, or [left it to an operator](bug-kept-previous-database-holds-up-a-repair.md). A site that deletes such checkpoints cannot be recovered from its stores until its absent store is back. Each report looks at the labels of the checkpoints, in memory.

**Tests.** `TestADecisionBarsAWrongCopyThatALiveStoreKeepsOnlyInACheckpoint` fails without the fix. `TestAStoreThatNobodySuspectsReportsWhatItsPreviousDatabaseHas` covers the other kind of remnant.

Index: the operator's commands | a decision overlooked an absent store whose partitions had been moved, and it later paid a wrong balance
