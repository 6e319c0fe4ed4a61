# A resent hold took the money of a later payment

**Outdated:** [RESEND](resend.md) has replaced the waitlist and its runbook. The code and most tests that are named below are gone.

**Found by** an independent model testing the operator's tools, on real processes.

**How it showed.** A hold was granted after the restored moment and expired, and its money was spent. Both were sent again in order, and the payment got NOFUNDS for good.

**Cause.** A HOLD that is sent again begins a new lifetime. So no hold was overdue, and `dependOnHolds` let the refusal stand. A leg with ALL would have moved too little for the same reason.

**Fix and cost.** [No refusal spends an id while expiry is paused](bug-resending-spends-the-ids-of-dependent-payments.md). During the pause, ALL waits whenever its payer's held money would change it, so the runbook has the client send the amount instead.

**Test.** `TestWhatFollowedAnExpiryCanBeSentAgain`.

Index: availability | a hold that was sent again got a new lifetime, and a later payment got NOFUNDS
