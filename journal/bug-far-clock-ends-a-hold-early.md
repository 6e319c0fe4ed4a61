# Several wrong clocks among clocks that differ can end a hold 10 ms early

Index: time | open: the margin covers the round trip to most places, but a far clock can be off by its own

**Who found it.** The model that fixed [the locks](bug-one-wrong-clock-gives-a-lock-two-holders.md), when it ran `TestClocksThatDifferEndNoHoldEarly` with `-stories 1000`. It has been seen only on that bench, and does not depend on that fix.

**How it shows.** All five clocks are set up to 0.5 s wrongly, one place is about 250 ms away there and back, and two clocks change their rate several times a second. In seeds 961 and 981 a hold could end 10 and 7 ms before its deadline.
The bench times the leader's decision. The ways of the HOLD and of the later reply come on top, so a client may never see it.

**Cause.** The margin is 0.2 s and the round trip to most places. A far clock can be ahead by its own longer trip without being corrected, and the wrong clocks can make it the median.

**What was tried.** The commit "logtime: try the longest round trip for the holds' margin" cured both seeds. Of 4,000 stories it left one, seed 3326, in which a lifetime lost 516 ms, and so 16 more than the widest margin.
It also releases every hold later while one link is slow. A full cure needs a margin above the promised half second, which would come out of the second that a burst of expiries has. We took it back.

**Test.** `TestTwoWrongClocksOfFiveThatDifferEndNoHoldEarly` is expected to fail.
