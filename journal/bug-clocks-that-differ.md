# A few wrong clocks choose among those that differ

**Open.** `TestClocksThatDifferEndNothingEarly` and `TestAClockThatWasAwayEndsNothingEarly` are expected to fail. The first fails outright if the loss exceeds the longest way back.

**How it shows.** On the bench all clocks are wrongly set, by up to 0.5 s, and a minority then stop, slow down or race. On links of up to 300 ms, 8 stories of 150 ended a lifetime early: seven by 35 ms or less, and one by 113 ms.
If the leader asks only at its ticks it was 53 of 150, and if the ways back change too, 43, by up to 170 ms.
That is by the log's time, which a client sees a commit later. It has not been seen with real processes.

**Cause.** A clock is corrected only as far as the order of questions and answers proves it wrong, so clocks that run right stay up to a way apart. The wrong ones make one that is behind the median when a deadline is set, and one that is ahead when it ends.

**A sibling in format 5, fixed.** After a power cut, three clocks that are 2 h behind return before the five right ones. The leader's bounds on those take some 0.4 s to tighten, and without a skew its log's time must follow them up.
A lifetime that began meanwhile ended 25 to 40 ms early. In format 6 none did. Before the raise a new leader now waits while a newcomer is still being set back, until 3 s after it took the lead at most.
That costs under a second after the rest return, and nothing on right clocks. `TestADisputedOutageIsNotMeasuredByTheFirstToReturn` and `TestNoLifetimeBeginsWhileLatecomersAreSetBack` fail without it.
A wrongly set clock that returns once the leader serves is not covered.

**The first attempt.** A command that sets a deadline waited until the log's time had passed the answer of *every* place in touch, or else for 0.3 s more. None of the 150 stories then ended anything early.
But on eight places its wait went from 40 ms to 70, and to 330 or 340 ms when a single place raced, had a link of 300 ms, or had just died. The writes behind it would wait too.
So any one clock or link could slow every payment, where a minority must change nothing, and `TestALeadersClockThatHasJustGoneWrongEndsNothingEarly` failed on that. It was taken out.

**The second: wait for no more than is needed.** Each answer counted by its clock's present offset, so that a racing one was awaited only until it had been set back. Of an even number of places one was spared, since it could only make a tie.
None of 300 stories ended anything early on steady links, however often the leader asked, and the test above passed. On eight places the wait was 70 ms, also with one that raced, was slow or had died. On seven it was 145, 350 and 445 ms. But:

- It did not close the bug. With changing links 4 stories of 300 still lost up to 65 ms. And no wait helps with a clock that is away as a lifetime begins: `TestAClockThatWasAwayEndsNothingEarly` lost 65 ms with it, as without.
- `TestAPlaceThatAnswersLateIsNotAbsent` failed. Its last three clocks really differ by 90 ms, which a command must wait out. That took 180 ms, or 155 if the own clock was counted between answers, where 150 are allowed.

**The third: set back, and do not wait.** Each clock was set back until its answer to a round was no later than the stamp of that round. Nothing ended early in any of 450 stories, nor with the clock that was away.
But each delay on a link is then lost for good: with right clocks and 5 ms of jitter, the log's time lost 0.9 s in a minute, so a hold of a day would be released some 20 minutes late. To make that up would end later lifetimes early.
`TestAnyMinorityOfWrongClocksChangesNothing`, `TestASlowLinkStampsNothingEarly` and `TestTheSkewRestsWhileMostClocksAreRight` failed.

**Only reasoned about.** Slack on each new deadline would have to cover the way out even on right clocks, so PTTL would exceed the lifetime given, and EXPIRETIME would not read back.
A deadline that recorded every clock's own reading would be exact without a wait. But each record, sweep and read would have to carry those, across restarts of the places.

## The attempt to break it

The first attempt and the count of 150 are an independent review's. The others, and the fix of the sibling, are another's, and only its author has attacked that fix, with the rest returning at 28 different moments. The test used to allow a way back without a mark.
