# A retry in a discarded entry kept its holds open for a day

**Outdated:** [RESEND](resend.md) has replaced the waitlist and its runbook. The code and most tests that are named below are gone.

**Who found it.** An independent model testing the fixes to the engine saw it in the code.

**How it showed.** It showed only in a test of the engine. A waiting draw on a hold was sent again after two hours, and that entry was discarded, as a huge one is while the links are tried. The draw later succeeded, but the rest of the hold did not expire.

**Cause.** The retry renewed the hold's reprieve in place, and the discard put back only the hold. The next try saw that the two deadlines differed, and took the earlier reprieve's for the hold's own.

**Fix.** A renewal replaces the reprieve with a copy, so the discard puts the old one back. That costs one small allocation a renewal.

**Test.** `TestAHoldGetsItsOwnDeadlineBackAfterARetryWasDiscarded` fails without the fix.

Index: availability | a retry in a discarded entry kept its holds open for a day
