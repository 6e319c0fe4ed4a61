# A failover just after a burst of resent payments blocked every freeze and RELEASE until expiry was resumed

**Outdated:** [RESEND](resend.md) has replaced the waitlist and its runbook. The code and most tests that are named below are gone.

**Who found it.** An independent model testing the gateway's fixes.

**How it showed.** The leader died just after 2,000 payments with ids of 1,000 bytes began to wait. An unrelated freeze and a RELEASE got UNAVAILABLE, after a second restore too. Ids of up to 200 bytes did not show it.

**Cause.** An entry took at most 256 KiB of the waitlist's records, and set `WaitlistIncomplete` if more were left. The next leader lacked those, so it held back all that could overtake one.

**Fix.** During the pause, an entry has every record that its commands have changed. The records count towards the entry's size, so the usual limits close it, and a huge one waits until the links are known to carry it.

A huge entry is discarded while the links are tried, and that now puts the waitlist back too. Otherwise its records would follow in the next entry, unchecked.
This also ended a fault that we found by reading: a waiting MULTI that succeeded in a discarded entry lost its place, so a freeze could overtake it.

| option | why it was not built |
|---|---|
| Ignore the flag | A freeze could overtake a payment whose record is missing |
| Hold back each reply until its record is in the log | The replies are in the log too, so a new leader would give them. And the flag would still be set in between |

On real processes, we killed the log at the reply to a MULTI of 2,000 such payments. An unrelated freeze and a RELEASE now succeed, and a freeze of the last payer still waits.

**Cost.** The same records are written, but sooner, and each is encoded twice. Postponing 80,000 payments on two cores took 1.97 s against 1.86 s, in one run each. A discarded entry that had changed the waitlist rebuilds its index. Outside the pause, a command checks one more flag.

The commands that [waited in format 7](bug-resent-payment-is-overtaken.md#in-format-7) are still written at 256 KiB an entry once the format is raised. A leader that takes over before the last of those entries lacks some, and holds back all that could overtake.

**Tests.** `TestAFailoverJustAfterABurstHoldsBackNoUnrelatedFreeze`, `TestADiscardedEntryLeavesTheWaitlistAsItWas`, `TestNoDiscardedEntryChangesAnAnswerWhileWritesAreSentAgain` and `TestWaitingCommandsKeepAnEntryWithinItsBound` fail without the fix.

## What is still open

Commit 0a2d9d10 refused a command whose records the links could not carry. That [let a freeze overtake it](bug-freeze-overtakes-a-large-multi.md), which is worse than this bug. It also [counted discarded records](bug-discarded-entries-fill-the-waitlist.md).

Such a command now keeps its place, and the records that do not fit follow at 256 KiB an entry. A leader that takes over before the last of those still holds back all that could overtake.
One small record for a whole MULTI would narrow that, but not for one with thousands of accounts. `TestAFailoverJustAfterABurstOnAThinLinkHoldsBackNoUnrelatedFreeze` is expected to fail.

Index: availability | partly open: a failover just after a burst of resent payments blocked every freeze and RELEASE until expiry was resumed
