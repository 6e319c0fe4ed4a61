# A later command can overtake a payment that waits to be sent again

**Partly fixed.** It takes a client that goes on past UNAVAILABLE, or new payments during the pause, and an operator who resumes expiry before the payment has succeeded. The runbook warns of each.

**Who found it.** The model that fixed [resending](bug-resending-spends-the-ids-of-dependent-payments.md), by reading.

**How it shows.** A resent payment gets UNAVAILABLE. A later payment takes the money, or a freeze gets through after a failover. Once expiry is resumed, the first payment ends as NOFUNDS or BLOCKED, although it had been acknowledged.

**Cause.** Only the clients know the original order. The leader remembers what it has postponed, but not in the log, and it held back no debit.

**The fix so far.** `orderDebit` holds back two kinds of debit. FORCE waits behind any postponed debit of its payer, since it may have left that account below its floor.
Any other debit waits if it would leave too little for the first payment that lacks only its payer's held money. That cannot deadlock, as holding back every debit could, because such a payment needs only a RELEASE to get its money.

We first guessed that only FORCE matters, since all the other debits had fitted once. But a payment's own refund may have funded the later debit, and the refund waits for the payment.

**Cost.** During the pause, a new payment that deserves NOFUNDS can delay those debits until its id is released. Outside the pause there is none.

**What is left, and what was tried.**

| case | attempt |
|---|---|
| A failover comes between the payment's last try and the later command | Commit 8c9f359f had a new leader hold back all that could overtake. The test then passed. But the first leader after a restore is a new one too, so no ALTER, ALL or FORCE could be sent again during any pause. A flag in the log for "something was waiting" would do the same after any failover |
| The same | Logging each postponed command would be exact. A new leader would have to fetch up to 64 MiB of such records before it ran any ALTER. That is a new kind of stored data, and was not built |
| The payment also waits for another client's write | Not built. That client may be waiting for the very debit that would be held back |
| The payment is a HOLD | Left out. Its id cannot be released, so every new HOLD that is declined would stop its payer's resending for the whole pause, or until its id is [spent by hand](bug-left-out-hold-blocks-a-freeze.md) |

**Tests.** `TestNoLaterDebitTakesTheMoneyOfAPaymentThatWaitsToBeSentAgain` and `TestAWaitingPaymentHoldsBackNoDebitThatLeavesItsMoney` fail without the fix. `TestNothingOvertakesAPaymentThatWaitsToBeSentAgain` has the failover, and is expected to fail.
