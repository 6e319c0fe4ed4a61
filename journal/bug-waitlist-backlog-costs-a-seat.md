# One large waiting MULTI can cost a voter on a thin link its seat

**Outdated:** [RESEND](resend.md) has replaced the waitlist and its runbook. The code and most tests that are named below are gone.

**Who found it.** An independent model testing the fixes to the waitlist.

**How it showed.** After a restore, one MULTI of 8,000 payments waited, and the voter on a link of 1.1 Mbit/s was voted out.

**Cause.** The records that did not fit their entry follow at 256 KiB an entry, whatever the link carries.

**Still open.** No fix was attempted, for lack of time.

**Test.** `TestTheWaitlistsBacklogKeepsToTheBound` is expected to fail.

Index: availability | one large waiting MULTI can cost a voter on a thin link its seat
