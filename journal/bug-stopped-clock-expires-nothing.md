# A leader whose clock stood still released no hold

Also the case step-back-expires-nothing.

**How it showed.** Ten seconds after a hold's deadline, BALANCE still showed it, and a transfer of its money got NOFUNDS. At five sites it took load: an idle leader was replaced.

**Cause.** The sweep was paced by the leader's own clock. And that leader sent no heartbeats, so its followers stood for election; but each entry that it sent made them drop their candidacy (`followTerm`),
and by its own clock its lease never ended.

**Fix.** The sequencer's timers run by the faster of the own clock and the log's stopwatch. A leader whose clock has not moved 100 ms in 50 ticks makes no entries for 7 s when another site stands, and so is replaced.
It does not resign: that would be a rule of the voting core, whose safety must not rest on noticing a stopped clock.

**Tests.** `TestWrongClocks` stops the leader's clock under load, at the last site and above it. Without the silence, 4 of 28 schedules kept that leader for over 10 s. With it the longest took 4.3 s, after a split vote. `TestIdsAgeByTheSlowerClockAndTimersRunByTheFaster`, and `TestALeaderWhoseClockStandsStillYieldsOnlyToACandidateAndNotForLong`.

**Cost.** None while clocks run. If a candidate can never win, writes pause for 7 s a minute.

**What failed.** At first it fell silent for good, candidate or not. Setting every clock of the demo back stops them all, and nobody would have been elected.

## The attempt to break it

An independent review found that seed 1062462 of `TestSeedsThatOnceFailed` failed under the stricter judge. A site's clock stood still for 2 s, and it was then elected beside one entry point. Its clock still counted as one
that had run through the vacancy, the tie went to the earlier time, and a key was read 1.5 s late. The seed and the judge are as they were. A clock that stands still while its process runs now keeps the log's time by the process's timers
(`TestATieOutlastsAClockThatStoodStill`). In other runs of that seed the site led throughout, and outvoted the entry point on waking. So a log's own clock that has stood has no vote until the others have corrected it
(`TestAClockThatStoodStillUnheardHasNoVoteUntilItIsCorrected`). If the timers stood too, nothing can tell: that is the limit about suspended machines.

A second review found that **a stopped clock kept its vote if it was a round trip of 50 ms or more from the leader.** An unchanged reading counted only if it had been asked for after the newest answer, and a leader asks every 50 ms,
so none ever was. With one other place in touch the tie went to that clock, the log's time stood still, and no hold or key ended. A reading now counts if it was asked for after the last one that counted.
`TestAStoppedClockHasNoVoteHoweverFarAwayItIs` fails without that. Finding such a clock out takes two round trips, for which deadlines can be late.
On the bench, with two and three places, a log's own clock that had stood did not stop the log's time for good, whether the others had been silent or had stopped and run again.
A third reader read that last change, and found no hole.

A third review attacked that rule on the bench, with 600 seeds: two to five places, each way 5 to 200 ms, any of the other clocks stopped, and then a failover, a pause of the leader, or places that fell silent and returned.
The log's time was never ahead by over 150 ms, and never stood still. In one seed, where three of four clocks had stood and then ran again, stamps were 0.87 s late, against the 0.78 s that it allowed. That is within the limit for half the clocks running slow.

Index: time | a leader whose clock stood still released no hold, and kept the lead
