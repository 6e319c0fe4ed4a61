# Full links stopped the release of holds

**How it showed.** One host flooded links of 30 Mbit/s with large writes. Small writes went on, but holds were released up to 9 s late.

**Cause.** Full links froze the sequencer, and the sweep with it. A command needed one short thaw, and the sweep two. And the sweep asks what is due by the last stamp, which a frozen log moved only once a second.

**Fix.** Full links stop commands, but not the sweep of holds, which takes few bytes. The time is then written every 100 ms. A full log still stops both: it refuses all writes, so no payment can be told NOFUNDS.
A sibling: after an outage or a full log, a waiting payment ran before the sweep, and got NOFUNDS for a hold that had long run out. After a gap of over 0.7 s, commands now wait for one sweep of holds, for half a second at most.

**Tests.** `TestHoldsAreReleasedWhileTheLinksAreFull` and `TestAPaymentAfterAnOutageWaitsForTheHoldsThatRanOutInIt`. The recorded check's story of a flood, which had found 85 late holds, found none.

**Cost.** Ten small entries a second on links that are full. After such a gap, the first writes wait for one question to the stores.

## The attempt to break it

An independent review read the change, and ran no flood. The half second for which payments wait after an outage ran by the faster clock, so under a leader whose clock raced a payment still got NOFUNDS. It now runs by the log's time (`TestAClockThatRacesDoesNotEndTheWaitForOverdueHolds`).
A second review read that change. The wait can now outlast half a second only while the log's time is slow or stands, and it still ends as soon as the stores have answered.

Index: time | full links stopped the release of holds
