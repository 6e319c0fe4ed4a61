# The scrub deleted the right copy

**How it showed.** Two sites disagreed. The operator brought back a third, as the runbook says. It was empty, and copied from either party. Where that was the wrong one, the two outvoted the right copy, which was deleted.

**Cause.** Copies at two sites were taken to be independent, whatever their origin.

**Fix.** A store says with each digest at which index it copied the partition, if it did. A copy counts against another only if it was never copied, or if this leader has seen the two agree since. The rest are left out of the vote, and the finding says so. In format 5 a store says so only to a leader that asks, by the first bits of its request's id, which release 1.0.0 does not look at. A store of that release does not say, and has no vote.

**Tests.** `TestACopyOfACopyIsNoSecondOpinion`, which also has repairs that must still be made; `TestACopySaysWhenItWasMade`.

**Cost.** A new field of `Digested`. Agreements live in the leader's memory. So where fewer than two sites have copies that were never refilled or moved, a difference that a new leader finds in its first pass waits for an operator. While most stores still run 1.0.0, a wrong copy is reported, and its repair waits for their upgrade.

## The attempt to break it

An independent review read the rule, and found no way round it in format 6, where a copy that is made again loses its say again.
In format 5 stores did not say at all, and only those that joined an open dispute were left out. So a copy that was made before this leader saw the dispute still had a vote: in the test, "Ba-b" discarded the right copy.
That is why a leader now asks. The test's stores answer as in format 5, and it fails with the old rule. A leader that itself still runs 1.0.0 judges as that release did.

A second review read that change, and found no hole. A leader of 1.0.0 draws an id that asks once in four billion requests, and one that was rolled back may get a late answer to its successor; either only misses a digest.

Index: the operator's commands | a copy of a wrong copy outvoted the right one
