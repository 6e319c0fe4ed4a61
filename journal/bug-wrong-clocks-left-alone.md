# Wrong clocks that are left alone are believed

**How it shows.** Three clocks of eight gain a tenth, and the other five places fall silent. After a minute, a lifetime ends 6 s early.
`TestWrongClocksThatAreLeftAloneEndNothingEarly` is expected to fail.

**Why no fix exists.** Take a second run, in which the five have died, the three run right, and a tenth more time has passed. Every message and every reading at the three is the same.
In that run the last site and its witnesses must stay writable, and release a hold within a second of its deadline. So they release it in the first run too, which is early. The same holds for a wrong time of day after a power cut that only those three return from.
It holds as well for a link that becomes slow, or is slow when a log starts, until its first late answer arrives.

Nor does it help that the wrong clocks are few at each moment, if most are wrong in turn. Let each gain less than a round trip, one after another. That is what right clocks would show if the delays of their links had changed, and changed back.
Our corrections are coarser than that limit: on the bench, twelve turns of racing and stopping ended a lifetime up to 0.55 s early on links of up to 70 ms, and 1.2 s on links of 300 ms.
`TestClocksThatAreWrongInTurnEndNothingEarly` is expected to fail: three clocks gain 40 ms eight times each, on links of 70 ms, and a lifetime ends 250 ms early. [Clocks that are set differently](bug-clocks-that-differ.md) are a bug of their own.

## What the argument did not cover, and was fixed

**A place that answers late was taken for absent.** With round trips of 0.9 s, 3 of the adversary's 300 stories went ahead, by up to 19 s. After a silence of all, the near places answered again while the far ones' old answers were still arriving.
So the silence went unnoticed, and the far ones then dropped out of touch. A silence is now also told by the gap in the rounds that were answered (`TestLateAnswersHideNoSilence`). A place whose answers take over 0.4 s is awaited for that much longer, up to 5 s in all, since writes must resume within 10.
An answer that is too old to be used still keeps its place in touch. `TestAPlaceThatAnswersLateIsNotAbsent`, and the adversary at 0.9 s.

**The last to fall silent were taken for most.** When a new leader heard nobody, the places dropped out of touch one by one, and the last measured the vacancy: 3 minutes early, in one of the adversary's stories at 300 ms.
It is no longer measured if a place has dropped out since the last answer. `TestTheLastToFallSilentAreNotMost`.

**A leader's clock that was being corrected was set by the others alone.** With three places and one of them racing, that was the racing one, and the two were then most: 50 s ahead on the bench.
It now has its own vote in that. `TestTheOwnClockIsNotSetByThoseThatAreAhead`.

**Cost.** If half the places in touch are that slow and then die, commands wait for up to 5 s instead of one.

## The attempt to break it

An independent review wrote the test and the argument. It found one case that was wrongly left to this limit, and [fixed it](bug-recovery-forgets-the-stopwatches.md).

Another put four places of eight behind links of 3 s on the demo. Commands then took 3 s, as they did before these fixes. When those four and the leader were killed at once, the longest wait was 6.3 s, and 7.7 s on a busier machine, where it had been 3.1.
