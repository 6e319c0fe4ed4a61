# The twin of a losing copy escaped suspicion, because nothing was placed on it

**Found by** an independent model testing recent fixes, on real processes.

**How it showed.** A store had been filled from a wrong copy, and was then down for longer than `rebuild_after`. The wrong copy lost, to a majority or to `--trust`. The store returned, was given its partitions back, and paid from the wrong balances.

**Cause.** A decision [suspects the absent copies](bug-absent-twin-of-a-losing-copy-pays.md), but it looked for them in the layout. The layout says what a store should hold, and not what its disk has kept. Adding a store or keeping fewer copies takes partitions away too.

**Fix.** A majority's decision suspects every store that it has not heard, unless that is in service and reports no copy. The planner applies `--trust` without reports, so it suspects every other store, and the scrub's next look clears those that have none.
Such stores get no vote in a dispute that is still undecided.

**Cost.** A finding stays `repairing` while any store that was out of service at the decision is away, even one that never held the partition. `holdout store drain` ends that.

**Tests.** Two new cases of `TestRulingsOutlastLeadersAndAbsences` fail without the fix. So does `TestTrustSuspectsAStoreFromWhichThePartitionWasTaken`, with an added store and with fewer copies.
