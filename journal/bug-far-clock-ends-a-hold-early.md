# Several wrong clocks among clocks that differ ended a hold early

Index: time | the margin covered the round trip to most places, but a far clock can be off by its own

**Who found it.** The model that fixed [the locks](bug-one-wrong-clock-gives-a-lock-two-holders.md), when it ran `TestClocksThatDifferEndNoHoldEarly` with `-stories 1000`. It was seen only on that bench.

**How it showed.** All five clocks are set up to 0.5 s wrongly, one place is about 250 ms away there and back, and two clocks change their rate several times a second. In seeds 961 and 981 a hold could end 10 and 7 ms before its deadline.
We had listed it as 10 ms. Of 4,000 stories, eight ended a hold early, by up to 66 ms.

**Cause.** The margin was 0.2 s and the round trip to most places. A right clock can differ from the others by its own longer trip without being corrected, and the wrong clocks can move the median from a slow one to a fast one.

**Fix.** The margin has three more parts, and stops at 0.6 s where it stopped at 0.5.

| part | stories that then ended a hold early |
|---|---|
| The longest round trip, in the place of that to most places | 1 of 30,000, by 15 ms, with no cap |
| What the log's time is ahead of what most clocks have shown, beyond 0.1 s. In every near miss, a far clock had borne out a leader's clock that raced | 0 of 30,000 |
| Once the leader's clock has been corrected, the longest trip of that leadership, and a tick | see below |

The last part mends a bug that the bench had hidden, because its links never changed. We let them become short after each story. The margin then narrowed, while the time that the stopwatch had gained stayed gained, and 38 stories of 1,500 ended a hold early.
Keeping the trip left 1 of 30,000, by 14 ms, and with the tick there was none in 50,000. That is evidence, and no proof. A new leader does not inherit the longest trip.

| option that lost | why |
|---|---|
| The longest trip under the old cap (the commit "logtime: try the longest round trip for the holds' margin") | A lifetime lost 516 ms in seed 3326 |
| Compare each clock only with itself, from the first answer after a stamp. Not built | It is exact. But one late answer on right clocks would delay every open hold for good, and such delays add up |
| Never narrow the margin. Not built | One stall would make every hold of that leadership 0.3 s later, on right clocks |

**Cost.** On right clocks with links like the demo's there is at most a tick. While one link is slow, or after the leader's clock has been corrected beside a slow link, holds are released up to 0.6 s after their deadline.
A hold still counts as overdue after a second, so the sweep then has 0.4 s where it had 0.5.

**Tests.** `TestTwoWrongClocksOfFiveThatDifferEndNoHoldEarly` and `TestLinksThatBecomeShortAfterClocksRanWrongEndNoHoldEarly`.
