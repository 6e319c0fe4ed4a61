# A change of layout dropped the right party to a dispute

**Found by** an independent model testing the copies of the data, on real processes.

## How it showed

The two copies of a site disagreed in some partitions, and the operator ran `holdout store copies ash 1`. In about half of the disputes only the wrong copy was left.
`holdout scrub --trust` refused the right store, and trusting the site made the wrong balances final.

## The cause

The planner takes a partition from a store once every store that is to keep it has it on disk. It did not ask whether their copy was right.
The same test lets a retiring site leave, so that could drop a party too. And after a decision, a drain could remove the only trusted store before the scrub had compared its successor. The ruling then trusted nobody, so the decision was forgotten.

## The fix

There is one rule, `Layout.Unproven`: where a partition has a ruling, a copy counts as secured only if it is trusted, and none does during a dispute. Both moves and retirements go by it.

- The other partitions move at once. The command and status say how many wait, and name `holdout scrub --trust`.
- If the operator trusts the copy that was to go, it stays until the other has been repaired from it.
- The retirement of a party is refused, because it cannot be undone. One that was ordered earlier waits. A site that is no party still leaves.
- The scrub did not look at a decided partition while its losers were away, so a drain would now have waited for the next pass. It looks as soon as a new copy serves.

We first thought of having `balance` spare the parties when it sets the goals. But a dispute can be found after that, so the rule belongs where a partition is taken. We did not build that.

A difference that the scrub has not found yet protects nothing. A copy that is dropped before the first comparison ends is gone.

## Tests and cost

`TestFewerCopiesDropNoPartyUntilTheCopyThatStaysIsRight`, `TestATrustedStoreDrainsOnlyOnceItsSuccessorHasBeenCompared`, `TestNoSiteLeavesWithACopyThatMayBeTheOnlyRightOne` and `TestANewCopyIsComparedWhileTheLoserIsAway` each fail without the fix.
The cost is that a change of layout which concerns a disputed partition does not end until the dispute does.

Index: the operator's commands | a change of layout dropped the right party to a dispute
