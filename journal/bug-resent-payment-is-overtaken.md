# A later command can overtake a payment that waits to be sent again

**Open.** No fix has been tried.

**Who found it.** The model that fixed [resending](bug-resending-spends-the-ids-of-dependent-payments.md), by reading.

**How it shows.** A resent payment gets UNAVAILABLE, and its client goes on, against the runbook. A later payment takes the money, or a freeze gets through after a failover. Once expiry is resumed, the first payment ends as NOFUNDS or BLOCKED, although it had been acknowledged.

**Cause.** Only the clients know the original order. The leader remembers what it has postponed, but not in the log, and it holds back no ordinary debit.

**What a fix would take.** Logging what is postponed would stop the freeze. Holding back every debit can deadlock two clients.

**Test.** `TestNothingOvertakesAPaymentThatWaitsToBeSentAgain` is expected to fail.
