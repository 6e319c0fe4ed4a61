# Resending after a restore spent the ids of dependent payments

**Outdated:** [RESEND](resend.md) has replaced the waitlist and its runbook. The code and most tests that are named below are gone.

**Found by** an independent model testing the operator's tools, on real processes, together with [the resent hold](bug-resent-hold-takes-the-money-of-a-later-payment.md) and [the two clients](bug-resending-by-two-clients-gets-nofunds.md). This entry has the fix of all three.

**How it showed.** One client followed the runbook after a restore. A payment that had spent the money of an expired hold got UNAVAILABLE, as documented. Its refund then got NOORIGINAL, and a POST on a waiting HOLD got NOHOLD, both for good. A later freeze overtook a waiting payment, which ended as BLOCKED. Three acknowledged payments were lost.

**Cause.** Only a refusal for lack of funds waited, and only while some hold was overdue. The runbook also had the client go on past a waiting command, and finish after `resume-expiry`, when every refusal is final.

**Fix.** A write that is sent again has succeeded once, so it can fail only because something earlier is missing. The rule is in `engine/resend.go`: while expiry is paused, no refusal spends an id. The whole command, MULTI or script is undone, and gets UNAVAILABLE with the reason. So does a CAPTURE of an unknown or blocked hold, whose MULTI would otherwise run its other parts twice.

The runbook now does all resending during the pause, in one pass. The client waits at each UNAVAILABLE, and releases a hold at the point where it had expired. That repeats the original order.

For a client that goes on, the leader remembers what it has postponed. An ALTER that restricts one of its accounts waits behind it, as do later ALTERs of that account, a leg with ALL, and the RELEASE of a postponed HOLD.

**Tests.** `TestWhatFollowedAnExpiryCanBeSentAgain`, `TestAWriteThatIsSentAgainWaitsForThatOfAnotherClient` and `TestAPostponedPaymentDelaysOnlyTheFreezeOfItsOwnAccounts` in `engine`, and `TestTheRunbookForResendingRestoresTheBooks` on real processes.

**Cost.** Until `resume-expiry`, a new payment that deserves a refusal gets UNAVAILABLE too, since nothing tells it from a resent one. It also delays a freeze of its accounts, until it succeeds, its id is given up with RELEASE (which does not work for a HOLD), or expiry is resumed. Outside the pause no cost shows: in three alternating runs on a busy machine, `BenchmarkTransfer` took 2.9 to 3.8 µs before and 2.7 to 3.2 µs after. [A write with a part that was refused the first time](bug-script-with-a-fallback-cannot-be-sent-again.md) waits for the whole pause.

**What stays with the clients.** Only they know the original order. One that goes on past UNAVAILABLE, against the runbook, can still have a later payment take the money of an earlier one. After a failover its freeze can overtake too, since the leader's memory is not in the log. The earlier payment then keeps getting UNAVAILABLE, and its id stays free until expiry is resumed.

**Rejected without building.**

- Postponing every debit behind a postponed payment deadlocks two clients: the payment may be waiting for money that such a debit sends round.
- Postponing every ALTER needs no memory, but nobody could then freeze any account during the pause, and no resending with an ALTER in it could finish before the pause ends.
- Releasing overdue holds on demand may release the one whose CAPTURE is still to come.

Index: availability | after a restore, a refund, a draw on a hold and a payment before a freeze were refused for good
