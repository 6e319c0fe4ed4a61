# Full links stopped the release of holds

**How it showed.** One host flooded links of 30 Mbit/s with large writes. Small writes went on, but holds were released up to 9 s late.

**Cause.** Full links froze the sequencer, and the sweep with it. A command needed one short thaw, and the sweep two. And the sweep asks what is due by the last stamp, which a frozen log moved only once a second.

**Fix.** Full links stop commands, but not the sweep of holds, which takes few bytes. The time is then written every 100 ms. A full log still stops both: it refuses all writes, so no payment can be told NOFUNDS.

**Tests.** `TestHoldsAreReleasedWhileTheLinksAreFull`. The recorded check's story of a flood, which had found 85 late holds, found none.

**Cost.** Ten small entries a second on links that are full.

## The attempt to break it

Not yet made.
