# The scrub deleted the right copy

**How it showed.** Two sites disagreed. The operator brought back a third, as the runbook says. It was empty, and copied from either party. Where that was the wrong one, the two outvoted the right copy, which was deleted.

**Cause.** Copies at two sites were taken to be independent, whatever their origin.

**Fix.** A store says with each digest at which index it copied the partition, if it did. A copy counts against another only if it was never copied, or if this leader has seen the two agree since. The rest are left out of the vote, and the finding says so. In format 5, where stores do not say, only those count among which the difference was first seen.

**Tests.** `TestACopyOfACopyIsNoSecondOpinion`, which also has repairs that must still be made; `TestACopySaysWhenItWasMade`.

**Cost.** A new field of `Digested`, from format 6 on. Agreements live in the leader's memory. So where fewer than two sites have copies that were never refilled or moved, a difference that a new leader finds in its first pass waits for an operator. In format 5 a site that returns intact settles no open dispute either, and a change of leader forgets who came late.

## The attempt to break it

An independent review read the rule, and found no way round it in format 6, where a copy that is made again loses its say again.
In format 5 a wrong copy that was copied before this leader saw the dispute still has a vote. Only refusing every repair would prevent that, which leaves a wrong copy in service; `holdout finish-upgrade` closes it.
