# Steady WATCH groups make the payments on their connection fail

**Who found it.** An independent model testing the clients' commands.

**How it showed.** On an idle demo, one connection sent 30 groups of WATCH, MULTI and EXEC a second, and 30 payments. Of those payments, 6 to 23% got UNAVAILABLE.

**Cause.** An EXEC carries the time that its WATCH read. So `awaitWatches` stops reading the connection for a round trip at each EXEC, and a client that sends more than one group in a round trip falls behind until its deadlines pass.

**Still open.** No fix was attempted, for lack of time. The groups could give way to the payments, [as scans do](bug-scans-cost-a-round-trip.md). Removing the round trip would take an EXEC that refers to a WATCH earlier in its stream.

**Test.** `TestAPaymentBehindAnEXECWaitsForNoWATCH` shows the round trip, and is expected to fail.
