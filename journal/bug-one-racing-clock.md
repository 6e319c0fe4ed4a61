# One wrong clock ended holds early

Also the cases one-stepped-clock, last-site-one-clock and witnesses-not-asked.

**How it showed.** The leader's clock alone ran ten times too fast, or was stepped by 14 s at an election. A hold expired, a transfer spent its money, and its CAPTURE failed.

**Cause.** The leader judged the others' readings by its own clock. If that was wrong they all looked old, and with none left it believed itself. Witnesses were not asked, so two clocks of four could be most.

**Fix.** [The log's time](../docs/protocol.md#the-logs-time) was rebuilt. Rounds are numbered, silence is counted in ticks, and clocks are compared only by the order of questions and answers. The leader's clock serves
while the others bear it out. Otherwise a command waits until the confirmed time has reached its arrival. A leader that hears nobody believes no vacancy, and the first places to answer are not taken for most.
From format 6 on a gateway dates its requests, since a leader that was frozen with all its clocks has no other way to notice in time.

Ids age by no more than the slower of that stopwatch and the leader's clock, and never by a leap or a vacancy. So only most clocks running fast can make a retry pay twice.

**Tests.** `TestWrongClocks` in the whole system, whose ids are kept for less than the racing clock gains: without the fix 8 of 8 schedules failed. In `logtime`, `TestOneWrongClockChangesNothing`,
`TestAnyMinorityOfWrongClocksChangesNothing` and `TestALeaderThatStoodStillWithItsClockStampsNothingEarly`. `TestALinkThatAnswersInBurstsStillServes` is the healthy case. `TestIdsAgeByTheSlowerClockAndTimersRunByTheFaster`.

**Cost.** A leader asks every 50 ms, not 200, and asks the witnesses too. While its clock is in doubt, or most answers are over 50 ms late, a write takes a round trip or two more. If half of the places
are silent at a start or fall silent at once, commands wait up to a second.

**What is left.** A clock that changes its rate is found out only by the next answers. Over 3,000 random stories on the bench, three passed the test's 150 ms, and the worst error was 180 ms.

**What failed.** Bounding the leader's time by the others' credit alone left errors of 0.2 to 0.9 s, since readings were still extended by the leader's clock.
A place that had restarted was at first placed by the leader's own clock. Seed 1869 of 2,000 showed that a leader that had been frozen then had a second vote, and lost 6 s (`TestANewcomerIsNotPlacedByAClockThatWasFrozen`).

## The attempt to break it

An independent review added cuts, restarts and failovers to the bench, and found two holes. Both are fixed.

- **Two wrong clocks of eight that were cut off together** moved the log's time by their whole error, if one of them was elected as the cut healed. Votes came back before the clocks were next asked, so the two were still most of those in touch.
  A new leader now waits, for a second at most, for the clocks of voters that had been out of touch, and until those in touch are corrected to its stopwatch. An ordinary failover has no such voter.
  `TestALogThatWasCutOffWithAnotherWrongClockWaitsForItsVoters`, `TestAVacancyIsNotMeasuredByClocksThatAreYetToBeCorrected`, and for the healthy case `TestAVoterThatNeverTellsTheTimeIsAwaitedForASecond`.
- **If every clock in touch stood still at an election,** the log's time leapt by 57 years: the median of no votes was taken for an offset. `TestClocksThatAllStandStillMeasureNoVacancy`.

Then 3,000 random stories with a minority of wrong clocks, at both formats, were judged to 250 ms. In one, with two racing clocks of five and two cuts, the log was 275 ms ahead. In eleven it fell behind, by up to 4 s, after a cut.
Those that we read had left slow clocks as half of those in touch, which is [a limit](../docs/guarantees.md#when-writes-are-refused).

A second review read both fixes, and found no hole: the new waits end after a second, or with the next answers. It tried to bring the 275 ms back, in 16,000 random stories of five places with up to two racing clocks and with cuts, half of them with failovers too.
Right clocks were always most of those that answered, and the log's time was never more than 180 ms ahead. The story of the 275 ms was not kept, so it is not explained.

A third review wrote an adversary, which did worse. [Its entry](bug-stale-answers-bear-out-a-slow-clock.md) has the fixes, and the true bound.

Index: time | one clock that raced or was stepped ended holds early
