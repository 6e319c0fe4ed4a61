# Clocks that were set during an election could end every hold

**How it showed.** In the outsider's story `scripts5`, with seed 3. The leader was cut off from most places, led on for 3 s with two other sites, and resigned. Before the next was elected, all clocks were set five minutes ahead.
The log's time leapt by those five minutes, though seven of the eight clocks had run through the vacancy. Keys read back deadlines that were that much too early.

**Cause.** A new leader believed a clock's tie to the log only if it was made within 2 s of the last entry, since the log may have lost time afterwards. The ties of those that were cut off were older. So it went by the time of day alone.

**Fix.** If fresh ties are not most, but old and fresh ones together are, they may shorten the vacancy that the time of day gives. That takes more than half of the clocks in touch, and they never lengthen it. It needs format 6, as all ties do.

**Tests.** `TestClocksThatWereCutOffFromTheLastLeaderStillBoundTheVacancy` fails without it. `TestAnOldTieEndsNothingEarly` guards the other side.

**Cost.** If the log has gained time since the old ties, lifetimes end late, by the vacancy at most.

## What is still open

If most clocks are set *back* in such a vacancy, the time of day hides it, and lifetimes end late by up to its length. `TestClocksThatAreSetBackAfterACutHideNoVacancy` is expected to fail: 5.2 s late after a vacancy of 5 s.

A cure was built: old ties also lengthened the vacancy if every fresh one agreed with them. That test then held. But a tie does not show whether the log has lost time since, and after a short leadership that did, those from before it still look fresh.
A lifetime then ended 6 s **early**, which is worse, so the cure was dropped. `TestAVacancyThatWasLostIsNotCountedLater` keeps that story. There is no proof that no fix exists: a tie might name its leader's term and skew. That was not built.

## The attempt to break it

An independent review **found that the fix could end a lifetime early.** Half of the clocks in touch were enough to shorten a vacancy. So one clock of eight, which had been slow while it was cut off and was then set right, hid a vacancy of 5 s from a leader that heard only it.
If that one led for under 2 s, the next counted the vacancy after all, and what had begun in between ended 5 s early. It now takes more than half. `TestOldTiesOfHalfTheClocksHideNoVacancy` fails without that. Wrong clocks that are most of those in touch [can still do it](bug-wrong-clocks-left-alone.md).

With right clocks, or a wrong minority of those in touch, it found nothing in 500 stories on the bench: a cut, wrong rates behind it, and a minute's outage in which none, some or all restart (`TestOldTiesOfAWrongMinorityHideNoOutage`).
Restores and recoveries were only thought through, not run: with right clocks, a tie of any age gives what the time of day does.
