# The lead moves again and again to save a few milliseconds

**Found by** a model that ran [the peak on separate machines](slow-parts-at-the-peak.md).

**How it showed.** With no fault, the lead moved six times in nine minutes to save 5 to 14 ms, and four more times because hosts took cores. Each move pauses writes. The aim is one move for speed in ten minutes.

**Cause.** A move counts as worthwhile from a gain of 3 ms and a twentieth of the wait. Nothing weighs the pause against how long the gain is likely to last, and on shared hosts it does not last.

**Still open.** No fix has been tried.

**Test.** `TestTheLeadDoesNotFollowSmallChangesOfLatency` is expected to fail. One site's round trips to the entry points are 12 ms better and 12 ms worse than the others', for a minute each. The test leaves out the moves for taken cores.

Index: availability | the lead follows changes of 5 to 14 ms that do not last; open
