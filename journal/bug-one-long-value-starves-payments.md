# One long value starved the payments beside it

**Who found it, and how it showed.** An independent model that checked clients' records read 300 KB once a second, beside 100 payments and 100 short GETs. A third of the payments failed.
A pipeline of 10,000 EXPIREs on values of uneven length failed for the same reason: 6,611 of them, when one value in a hundred had 70 KB.

**Cause.** Each read was priced at twice the longest value that its connection had met lately. So every short GET cost 600 KB, and the payments waited behind them.

**Fix.** `gateway/lengths.go` weighs the two mistakes. A guess that is too low costs a round trip, in which a budget grants about 512 KiB. So a long value raises the guess only if the reads since the last one would have overpaid by less, and the guess falls once they have overpaid by more.
A connection also remembers what its last deferred commands needed. A high limit at a low price was rejected, since no value may be fetched that has not been paid for.

**Cost.** A rare long value takes a second round trip, unless the same command has met it lately. The script's longest wait is now 0.4 s, and those EXPIREs all succeed, in 5.8 s.

**Tests.** `TestOneLongValueDoesNotSetThePriceOfItsNeighbours` and `TestTheGuessFollowsLongValuesOnlyWhileTheyAreCommon`.

**Related cases.** One refund of a payroll each second had delayed the scripts on its connection by up to 5.4 s. With this fix the longest wait in 40 s was 0.5 s. But the fix made [a pipeline of equal APPENDs](bug-pipelined-appends-miss-deadlines.md) worse at first, because a request kept a remembered need that had gone stale. Each quote now looks it up again.

Index: availability | one long value set the price of every read on its connection
