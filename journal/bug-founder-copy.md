# A copy of the founder's disk could found its era a second time

**How it showed.** It was suspected from the code. A copy that is taken between the order for a recovery and its carrying out holds the order. Started later, it became the era's only voter again, with none of the era's writes, and led.

**Cause.** An order on the disk counted as the operator's word that the disk is current.

**Fix.** Only the process that took the order counts it so, and it keeps that in memory. Any other start that finds an order carries it out as a suspect, and cannot lead alone until `holdout vouch`.

**Tests.** `TestAFoundingIsFinishedAfterACrashAtAnyStep`; the other tests of recovery show that an uninterrupted one asks for nothing.

**Cost.** A founder that crashes in the middle of a recovery needs `holdout vouch`, as after any restart with no witness.

## The attempt to break it

An independent review read the order's way through a restart, and cut the power right after a recovery, which then went on with `holdout vouch`. It found nothing.

Index: the operator's commands | a copy of the founder's disk could found an era twice
