# A host that missed thousands of elections does not come back by itself

**Open.** Nothing is lost, and no answer is wrong.

**How it showed.** It is the cost of [a lineage that is bounded](bug-fork-is-forgotten.md). An independent review held it against the promise that intact disks come back unattended.

**Cause.** At 4,096 terms a log drops the older half of its ordinary elections. It then cannot prove that a position there was its own, and overwrites nobody who is at one.
So that log takes no snapshot, and that store is not fed, until an operator moves its folder aside. A gateway that last answered a client that long ago follows no leader until it restarts.
Damage to the newest records of a log that hold its whole lineage can leave such a gap too, with no need for many elections.

**Attempts.** None was built. To keep every term would let each snapshot and each segment grow by 20 bytes an election, for ever. A log or a store could move its own folder aside, but no message can yet ask for that.

**Test.** `TestASiteThatWasAwayForThousandsOfElections` in `voting` is expected to fail. It also demands that the site rejoins after 2,048.
