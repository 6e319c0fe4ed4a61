# A later command can overtake a payment that waits to be sent again

**Outdated:** [RESEND](resend.md) has replaced the waitlist and its runbook. The code and most tests that are named below are gone.

**Fixed from format 8, but for a payment that waits for another client's write.** That takes a client that goes on past UNAVAILABLE, or new payments during the pause, and an operator who resumes expiry before the payment has succeeded.

**Who found it.** The model that fixed [resending](bug-resending-spends-the-ids-of-dependent-payments.md), by reading.

**How it shows.** A resent payment gets UNAVAILABLE. A later payment takes the money, or a freeze gets through after a failover. Once expiry is resumed, the first payment ends as NOFUNDS or BLOCKED, although it had been acknowledged.

**Cause.** Only the clients know the original order. The leader remembered what it had postponed, but not in the log, and it held back no debit.

**The first fix.** `orderDebit` holds back two kinds of debit. FORCE waits behind any postponed debit of its payer, since it may have left that account below its floor.
Any other debit waits if it would leave too little for the first payment that lacks only its payer's held money. That cannot deadlock, as holding back every debit could, because such a payment needs only a RELEASE to get its money.

We first guessed that only FORCE matters, since all the other debits had fitted once. But a payment's own refund may have funded the later debit, and the refund waits for the payment.

**The second fix.** From format 8 the postponed commands are records, called the waitlist. Each has a numbered slot, and every log entry tells how many slots there are. A new leader reads them with sweeps of its own, and defers commands with ids until it has all.
On real processes, a payment that waited through a restart of the whole cluster used to end as BLOCKED. Now the freeze waits, and the payment is made.

- The records are written when an entry closes, and not by the command. A postponed command is undone, and would take them along.
- An entry has the records of all its commands, if the links can carry them. At first it took only 256 KiB of them, which was [a bug](bug-brief-burst-blocks-every-freeze.md).
- A record has hashes in place of account names, so a payroll makes no huge one.
- A payment that succeeded and was then undone for a full disk used to lose its place. It no longer does.
- A HOLD now holds back debits as a payment does. It had been left out because its id could not be given up, but [it can](bug-left-out-hold-blocks-a-freeze.md).

**Cost.** During the pause, a new payment or HOLD that deserves NOFUNDS can delay its payer's debits until its id is given up. Each waiting payment takes about 100 bytes in the log.
After a failover with a waitlist, payments wait for one more fetch. If that needs a store which is down and has no other copy, they wait until it returns or expiry is resumed. Outside the pause nothing waits.

**Attempts that lost.**

| case | attempt |
|---|---|
| A failover | Commit 8c9f359f had a new leader hold back all that could overtake. But the first leader after a restore is a new one too, so no ALTER, ALL or FORCE could be sent again during any pause. A flag in the log for "something was waiting" would do the same after any failover |
| The same | A record beside each account would need no reading in advance. But every payment would have to fetch two more keys, since keys are listed before it is known whether expiry is paused. It was not built |
| The payment waits for another client's write | Commit 089462de held back every debit behind a waiting one of its payer. That cures this case, and stops another for the whole pause, as below |

**Why the rest stays open.** An account has 100, its rent of 120 waits, and a gift of 40 arrives. If the gift came later, it must wait, or the top-up of 20 will not be enough. If it came earlier, the rent may need money that the gift's payee sends back, and then both would wait until the pause ends.
The leader has the same state and the same commands in both histories. Holding the gift back also lets any new payment that deserves its refusal stop all debits of its payer.

**Tests.** `TestNoLaterDebitTakesTheMoneyOfAPaymentThatWaitsToBeSentAgain`, `TestNothingOvertakesAPaymentThatWaitsToBeSentAgain` and `TestANewLeaderKnowsWhatWaitsToBeSentAgain` fail without the fixes. `TestNoFailoverChangesAnAnswerWhileWritesAreSentAgain` compares a cluster whose leader keeps changing with one whose leader stays.
`TestNoDebitOvertakesAPaymentThatWaitsForAnotherClient` is expected to fail, and `TestADebitThatAWaitingPaymentNeedsIsNotHeldBack` needs the opposite reply.

## In format 7

The second fix needs format 8, so a cluster that has a forced recovery before its upgrade is finished still has the failover's case. A restored cluster begins in format 8.
It stays open because release 1.2.0 must be able to read and lead a log of format 7, and knows no waitlist. The one attempt that stores nothing, 8c9f359f, lost as told above.
`TestNothingOvertakesAWaitingPaymentBeforeTheUpgradeIsFinished` is the earlier expected failure, which the fix had moved to format 8.

Index: availability | a later command can overtake a payment that waits to be sent again; open for a payment that waits for another client
