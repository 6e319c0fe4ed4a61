# Resending by two clients got NOFUNDS

**Outdated:** [RESEND](resend.md) has replaced the waitlist and its runbook. The code and most tests that are named below are gone.

**Found by** an independent model testing the operator's tools, on real processes.

**How it showed.** After a restore, a shop sent a purchase again before the bank had sent the top-up. The purchase got NOFUNDS for good, unless some unrelated hold was overdue.

**Cause.** The wait during the pause was built on the one for overdue holds, and kept its condition, though no hold need take part.

**Fix and cost.** [No refusal spends an id while expiry is paused](bug-resending-spends-the-ids-of-dependent-payments.md). That also covers a payment that comes before its account's OPEN, its credit limit, its hold or its original.

**Test.** `TestAWriteThatIsSentAgainWaitsForThatOfAnotherClient`.

Index: availability | a purchase that was sent again before its top-up got NOFUNDS
