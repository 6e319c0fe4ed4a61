# Reads of 40 KB starved the payments between them

**Who found it, and how it showed.** An independent model testing the clients sent 20 GETs of 40 KB and 20 payments a second on one connection to an idle demo. A fifth of the payments failed. So they did beside BALANCEs of 500 accounts.

**Cause.** Such a read is heavy. It waited until the light stream had answered the payment before it, and then took the read path. The next payment had to wait for it there. Each pair cost two round trips, however far behind the connection was.

**Fix.** A heavy read that has waited half a second, with a write among the next 64 commands, goes into the heavy stream. The later commands follow it there at once.
If the connection still falls behind, its heavy reads are [refused before its writes](bug-scans-cost-a-round-trip.md).

Sending every such read through the stream would have been simpler. But one long value a second would then keep all the connection's payments behind other clients' huge writes.

**Cost.** Those replies enter the log. No payment fails now, the median wait is 0.31 s, and the longest 0.65 s.

**Test.** `TestAHeavyReadThatHasWaitedBetweenPaymentsCostsTheNextNoRoundTrip`.

Index: availability | heavy reads and payments on one connection each waited a round trip for the other
