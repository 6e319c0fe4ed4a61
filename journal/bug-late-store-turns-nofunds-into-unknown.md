# A store that answered after 400 ms turned declines into UNKNOWN

**Who found it.** A model that read the code suspected it, and a script showed it on the real programs.

**How it showed.** Two sites had each lost a different store, and were 420 ms apart. A payer with an open hold and too little money got `UNKNOWN` after 10 s, and so did the good payment behind it.

**Cause.** `NOFUNDS` waits until every store has shown that no hold is overdue. The leader asked again after 400 ms, and discarded any answer to an earlier question.

**Fix.** The leader keeps the last 16 questions of each store open. That alone would not have been enough at 500 ms, since a proof is good for only 500 ms. So there are two more changes:

- A question asks as far ahead as the last answer was late. It proves nothing beyond the time of its arrival, since a nominee that is not due by then stays open.
- The leader used to assume that each entry which a store lacks has a hold of one second. A far store is about two round trips behind, which used up that second. The leader now notes the earliest deadline in each entry.

**Tests.** `TestAnswersThatAreAlwaysLateStillProveThatNoHoldIsOverdue` has delays of up to 900 ms under steady writes. `TestALateAnswerNeverPassesOverAHoldThatIsDue` changes the delay, and fails without either of the two bounds above.
On the real programs the script holds at 420 and 500 ms. There the far site loses its vote after a payment or two, so the tests are the better evidence for a lasting delay.

**Cost.** A late store may name a hold twice, and the leader then checks it twice.

Index: availability | the leader discarded late answers about due holds, so declines waited for ever
