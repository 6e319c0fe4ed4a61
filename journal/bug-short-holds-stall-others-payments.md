# One client's short holds made another client's payments fail

**How it showed.** An independent model testing large volumes had one client pipeline `HOLD ... EX 2` as fast as its gateway admitted them.
Another client paid 20 times a second on one connection. One payment a second was to be declined, and that payer had a hold due the next day.
Of 853 payments 349 failed, and good ones waited 19 s. Three million holds with one deadline did the same.

**Cause.** The [guard against NOFUNDS for free money](bug-nofunds-for-free-money.md) had one watermark for all payers.
While the sweep was behind, it deferred every decline of a payer with any money held, and all that followed on that connection.

**The fix.** The executor now asks about the payer on whose holds a command depends. While the sweep is behind, the sequencer keeps a watermark for each such payer (`sequencer/payers.go`).
It asks every store for that payer's open holds, with the request that HOLDS uses, so nothing is new on the wire.
Holds that are due run as nominees at once, ahead of the backlog. The watermark then moves to just before the first hold that is left open, under the sweep's rules of proof:
whole answers for all partitions, none disputed, and no further than the earliest hold that the stores have yet to apply.

A hold lasts at least a second, so one search proves up to a second ahead. It is renewed until 3 s after the payer's last such command.
Otherwise a gateway whose attempts are slower than the 500 ms allowance would always find the proof out of date.

| the same flood of two million holds | payments failed | longest wait |
|---|---|---|
| before, on three cores | 349 of 853 | 19 s |
| after, on two cores of a busy machine | 0 of 1,297 | 0.6 s, and 0.4 s for a client that is never declined |
| again | 0 of 1,112 | 1.2 s, and the same for that client |

**Cost.** None while the sweep keeps up. While it is behind, a payer's first decline takes one more round trip to the stores and one to the gateway, and each store reads that payer's holds about once a second.
The work is bounded: 4,096 payers, and pages for 65,536 holds under way at a store. A search reads 200 holds at each store, or 4,096 if that page was full.
A payer with more waits for the sweep as before, and so do all payers before format 10, whose stores may read such a page in one piece.

The backlog itself [still has no bound](bug-holds-are-made-faster-than-they-expire.md).

**The error named the wrong cause,** a leader that did not answer in time. A gateway now knows a write that is deferred twice with no need of its own for one that waits for holds, and says so for it and for the commands that waited behind it.

**A trap.** The hedger would have timed these requests with the prefetches, and taken a slow list of holds for a stalled store. They now pass it, as scans do.

**Tests.** `payers_test.go` in `sequencer`, and `TestAPaymentThatIsLateForOverdueHoldsSaysSo` in `gateway`.

Index: time | one client's short holds made another client's declines, and the payments behind them, fail
