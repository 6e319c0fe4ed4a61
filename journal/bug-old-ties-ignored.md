# Clocks that were set during an election could end every hold

**How it showed.** In the outsider's story `scripts5`, with seed 3, the leader was cut off from most places, led on for 3 s with two other sites, and resigned. Before the next was elected, all clocks were set five minutes ahead.
The log's time leapt by those five minutes, although seven of the eight clocks had run through the vacancy.

**Cause.** A leader *ties* each clock to the log by telling it the log's time. A new leader believed a tie only if it was made within 2 s of the last entry, since the log may have lost time afterwards.
The ties of the places that were cut off were older, so it went by the time of day alone.

**Fix,** from commit cd3299e. If fresh ties are not most, but old and fresh ones together are more than half of the clocks in touch, they may shorten the vacancy that the time of day gives. They never lengthen it.

**Cost.** If the log has gained time since the old ties, lifetimes end late, by the vacancy at most. They also still do if most clocks are set back during such a vacancy.

**What failed.**

- Old ties were at first allowed to lengthen a vacancy too. But a tie does not show whether the log has lost time since, and a lifetime then ended 6 s early. `TestAVacancyThatWasLostIsNotCountedLater` keeps that story.
- Half of the clocks in touch were at first enough. An independent review showed that one slow clock then hid a vacancy of 5 s from a leader that heard only it. The next leader counted the vacancy after all,
  and what had begun in between ended 5 s early. `TestOldTiesOfHalfTheClocksHideNoVacancy` keeps that one.

**Tests.** `TestClocksThatWereCutOffFromTheLastLeaderStillBoundTheVacancy` shows the bug, and `TestAnOldTieEndsNothingEarly` guards the other side.

Index: time | clocks that were set during an election could end every hold
