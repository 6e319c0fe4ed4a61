# On a thin link, retries of a large resent MULTI blocked every freeze and RELEASE

**Outdated:** [RESEND](resend.md) has replaced the waitlist and its runbook. The code and most tests that are named below are gone.

**Who found it.** An independent model testing the fixes to the engine. No release had it.

**How it showed.** After a restore, with one voter on 1.1 Mbit/s, a client sent a waiting MULTI of 8,000 payments 20 times. Every freeze and RELEASE then got UNAVAILABLE, although nothing was waiting. Healing the link and a failover did not help.

**Cause.** Since commit 0a2d9d10, a discarded entry takes its commands off the waitlist. But their bytes stayed in the count, so each retry added them again, until the waitlist seemed to have passed its 64 MiB.

**Fix.** A discarded entry also puts the count back as it was at the last entry. That is safe even if the entry had filled the waitlist, since none of its commands was answered. It costs nothing.

**Tests.** `TestDiscardedEntriesDoNotFillTheWaitlist` fails without the fix. `TestADiscardedEntryLeavesAnIncompleteWaitlistSo` checks that a new leader does not forget that it lacks records.

Index: availability | on a thin link, retries of a large resent MULTI blocked every freeze and RELEASE
