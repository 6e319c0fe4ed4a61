# After a stall, a gateway passed almost no write for as long again

**Who found it.** A model, in a trial of `0f9b94d8` on 21 machines at the peak. An independent model had [seen it before](independent-test-of-overload-and-history.md), as a gateway that passed 500 writes a second for 5 s after a pause of 5 s.

**How it showed.** Slow stores stopped all writes for 27 s. Five gateways then cleared their backlogs within 13 s. The sixth kept its window at the least, 32 KiB, for 27 s more, although its answers took only 50 ms. It had 1% of the richest gateway's writes, and its slowest write took 54 s.

**Cause.** That window had begun a probe just as the stall began. A probe compares the latency before its cut with the latency after it, so it found that it had removed a queue of 27 s.
It cut the window in proportion, and then kept it from growing for the length of that queue, in which the queue was expected to fill again.

We had guessed twice that the windows' horizons differed, and [the largest window](largest-window.md) was built for that. It could not help, since it only makes a window grow. The gates' metrics showed the cause at once: the window stood still for exactly as long as the stall.

**Fix.** A probe ends without a result once no answer has come for a second beyond the round trip, and none begins until answers have been slow for 0.3 s again. No probe keeps a window from growing for over a second beyond the round trip.

**What failed.** Ending the probe was not enough. In one phase of twenty the next began with the stall's last answers, and did the same.

**Test.** `TestAWindowCarriesItsBacklogSoonAfterAStallHoweverLongThatWas`. Without the fix, a fifth of the load got through in the second second after a stall.

**Cost.** None that the models of the windows show.

Index: availability | a probe that met a stall kept its window at the least for as long again
