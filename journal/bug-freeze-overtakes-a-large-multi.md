# On a thin link, a freeze overtook a large resent MULTI

**Outdated:** [RESEND](resend.md) has replaced the waitlist and its runbook. The code and most tests that are named below are gone.

**Who found it.** An independent model testing the fixes to the engine. No release had it.

**How it showed.** After a restore, one of three voters had links of 1.1 Mbit/s. A pipeline resent a MULTI of 8,000 payments that lacked a top-up, and then the freeze of their payer. The freeze succeeded, and the MULTI ended as BLOCKED for good.

**Cause.** Commit 0a2d9d10, [a fix](bug-brief-burst-blocks-every-freeze.md), gave a postponed command no place in the waitlist if the links could not carry its records. We had wrongly guessed that refusing it for overload was enough. But a pipeline goes on past a refusal.

**Fix.** A postponed command always gets its place. Its records take the room that the entry's commands leave, and the rest follow in the next entries. Until then each entry says that the waitlist is incomplete, so a new leader holds back the freeze too.

| option | why it was not built |
|---|---|
| Undo 0a2d9d10 | Its bug would return on good links too, and a MULTI that succeeded in a discarded entry would lose its place again |
| Refuse the command, and mark the waitlist as incomplete | Every freeze would wait until expiry is resumed, even without a failover |

**Cost.** On a thin link, [the earlier bug](bug-brief-burst-blocks-every-freeze.md#what-is-still-open) is open again. The records cross that link once, and other writes wait behind them. Plain payments do no more work.

**Test.** `TestNoFreezeOvertakesACommandWhoseRecordsPassTheBound` fails without the fix.

Index: availability | on a thin link, a freeze overtook a large resent MULTI, which was then refused for good
