# On a thin link, a freeze overtakes a large resent MULTI that has its money

**Outdated:** [RESEND](resend.md) has replaced the waitlist and its runbook. The code and most tests that are named below are gone.

**Who found it.** An independent model testing the fixes to the waitlist.

**How it showed.** After a restore, with one voter at 1.1 Mbit/s, a pipeline resent a MULTI of 8,000 payments and then a freeze of their payer. The MULTI got UNAVAILABLE, the freeze ran, and the MULTI was then BLOCKED for good.

**Cause.** `whyNoRoom` undoes a command that the links cannot carry. One that lacked nothing has no reason to wait, so it gets no place in the waitlist, and holds nothing back.

**Still open.** No fix was attempted, for lack of time. During the pause, such a refusal should give the command a place.

**Test.** `TestNoFreezeOvertakesAFundedCommandThatPassesTheBound` is expected to fail.

Index: availability | on a thin link, a freeze overtakes a large resent MULTI that has its money
