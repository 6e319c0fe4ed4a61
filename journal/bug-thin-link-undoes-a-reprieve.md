# On a thin link, a large waiting MULTI's holds do not stay open

**Outdated:** [RESEND](resend.md) has replaced the waitlist and its runbook. The code and most tests that are named below are gone.

**Who found it.** An independent model testing the fixes to the waitlist.

**How it showed.** After a restore, a MULTI of draws on 900 overdue holds waited for a frozen payee. Its only try met a link of 1.1 Mbit/s. After `resume-expiry` it got SETTLED.

**Cause.** The reprieves pass the entry's bound, so `whyNoRoom` has them rolled back. That tester's unit test also suggests that such a rollback of a renewal, on a full disk too, can keep a hold open for a day.

**Still open.** No fix was attempted, for lack of time.

**Test.** `TestAHoldStaysOpenForAWaitingDrawThatPassesTheBound` is expected to fail.

Index: availability | on a thin link, a large waiting MULTI's holds do not stay open
