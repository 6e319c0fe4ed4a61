# Wrong clocks that were left alone ended holds early

**How it showed.** Three clocks of eight gained a tenth, and the other five places died. On the demo, a hold of 60 s had expired after 57 s, and on the test bench it ended 6 s early.
Likewise, if three wall clocks were 2 h ahead after a power cut, and were most of those that returned, holds ended 2 h early. The payer could then spend money that the payee had been promised.

**Why we once called this unfixable.** Take a second run, in which the five have died, the three run right, and a tenth more time has passed. Every message and every reading at the three is the same.
If the second run releases a hold within a second of its deadline, the first releases it early. That proof stands, but it only shows that one of the two promises must give way.
A late hold keeps money waiting, and an early one is a wrong answer, so holds may now be late in that case.

## The options

| option | why it won or lost |
|---|---|
| Release no hold while most places are away | Not built. It is safe against any clock, but the last site would keep money set aside for days |
| Remember each clock's rate from when most places were there | Not built. It costs nothing on right clocks, but misses clocks that go wrong after the others have left |
| Run the log's time a tenth slower | Our first plan, since it needs no new format. We dropped it before building it: a key must never be read after its deadline, so right clocks would have given wrong answers |
| **Give holds a clock of their own, which lags behind the log's time** | Chosen. Keys and `TIME` are unchanged |

## The fix

Fewer than half of all places may have wrong clocks. So time has provably passed only if half of all places have seen it pass. The rest is *unproven*, and is added to the *hold lag*, which each entry carries from format 7 on.
Holds begin and end by the log's time less that lag.

| the leader hears | what is unproven |
|---|---|
| at least half of the places | what the slowest of the fastest half has not seen, up to one part in eleven |
| fewer | one part in eleven, as if all those clocks gained a tenth. Leases allow for the same rate |
| wall clocks that disagree about an outage, with fewer than half of the places behind the longer count | the whole difference. A clock that puts the present before the log's last entry is not believed |

**The lag is never paid back.** A hold that began while the lag grew has its deadline on the slower clock, so a leap forward would end it early. Nothing needs paying back, either: a hold is delayed only by the lag that is added while it is open.

**What each part gains alone.** The lag takes the 6 s and the 2 h down to what the order of messages cannot resolve, which is about a round trip. [The margin](bug-stale-answers-bear-out-a-slow-clock.md#the-margin-for-holds) covers that rest, and alone it would gain only 0.3 s.

**Cost.** On right clocks there is none while half of the places are in touch, as with the demo's last site and its three entry points. With three of eight, the lag grew by 5 s in 55 s, so a hold of an hour ends 6 minutes late. Status says so meanwhile.
With exactly half, one slow clock delays holds by up to a tenth, or by up to the length of a power cut. A new leader that hears fewer than half waits up to 0.4 s for more before it charges a long vacancy.

**What is left.** Clocks that are most of those in touch still end a hold early if they gain more than a tenth, or if all that return from a power cut are ahead together. Keys follow most clocks in touch, as before.
The proof above leaves a key only the choice of being early, late or unavailable. [Waiting for a quarter of a second](bug-stale-answers-bear-out-a-slow-clock.md#a-margin-for-locks) already stalled connections, and here the wait would be a tenth of the lifetime.

## What went wrong on the way

- The first version still lost all 2 h when the leader's own clock was among the three. A right clock that has just returned is placed by its time of day, so it seems to agree until it has been corrected. The correction that it is still due now counts too.
- Charging at most an eleventh of each step never caught up, because a slow clock is corrected in bursts. With five in touch, a hold ended 0.5 ms early despite the margin. Up to 200 ms of unused allowance now carries over.
- Three clocks of five that were only 350 ms ahead after a power cut ended a hold 50 ms early. We guessed that the allowance was too small at the start, and raising it changed nothing.
  A trace showed that the three absent places held the median down for a second, and that the time leapt when they dropped out. A new leader now waits while such a leap is pending.

## Three ways in which a minority became most

These were found and fixed in commit cd3299e, and the figures are from then. They protect keys too.

- **A place that answered late was taken for absent.** With round trips of 0.9 s, 3 of the adversary's 300 stories went ahead, by up to 19 s. A place whose answers take over 0.4 s is now awaited for that much longer, up to 5 s in all.
  If half of the places in touch are that slow and then die, commands wait for up to 5 s instead of one. `TestAPlaceThatAnswersLateIsNotAbsent`, `TestLateAnswersHideNoSilence`.
- **The last places to fall silent measured a vacancy,** once by 3 minutes too much. It is no longer measured if a place has dropped out since the last answer. `TestTheLastToFallSilentAreNotMost`.
- **A leader's clock that was being corrected was set by the others alone.** Among three places it then joined the one that raced, and went 50 s ahead. It now has a vote in that. `TestTheOwnClockIsNotSetByThoseThatAreAhead`.

**Tests.** `TestWrongClocksThatAreLeftAloneEndNoHoldEarly`, `logtime/holds_test.go` and `engine/holdclock_test.go`.

Index: time | a few wrong clocks ended holds early once the rest were out of touch; holds now have a clock of their own
