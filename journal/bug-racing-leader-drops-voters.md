# A leader whose clock raced voted healthy sites out

**How it showed.** The leader's clock ran ten times too fast for 9 s, and two voters or one were left. No answer was wrong, but one wrong clock cost the other sites' copies.

**Cause.** It timed their silence, their lag and their links by its own clock, to which an answer within 60 ms took 600. A follower with such a clock reported its links as bad, and the leader could drop the site at their other end.

**Fix.** The time by which others are judged (`Node.awake`) may run only twice as fast as the ticks, and links are not measured while the clock outruns them. A log tells the core of the ticks that a busy machine
has skipped, so a clock that agrees with the process's timers is never held back. Leases still go by the clock itself. The site whose clock races can lose the lead and its own seat.

**Tests.** The story `leader_whose_clock_races`, with a mutant for each half of the rule. `TestWrongClocks` now demands that the other sites keep their seats.

**Cost.** None while the clock agrees with the timers.

**What is left.** If a machine's timers race together with its clock, the voting core sees only that all its links have become slow, and acts as it would on those. We have no test of that.

## The attempt to break it

The author's own: 336 tellings of the story, at rates from 2 to 1,000. 37 failed without the fix, 6 with its first half, and none with both.

An independent review asked whether a voter that has really failed can now keep its seat, and found no way. Leases and promises go by the clock, which the change leaves alone. Each tick bears out twice its own length,
and skipped ticks are made up, so `awake` is held back only below twice the timers' pace, or once 240 ms pass without a tick. A leader without ticks sends no heartbeats either. That much is from reading.
The new story `racing_leader_still_drops_a_failed_voter` kills a voter or stalls its disk at rates of 3 to 1,000, and it is out within 10 s in all 12 tellings.

A second review read the other timers that run by one clock, and found one sibling. **A log timed the stores' silence by its clock alone.** At ten times the rate it saw no copy of any partition between two reports,
and counted a store's downtime, which outlasts the fault, ten times too fast. That time is now held to twice the process's timers too: `TestALogWhoseClockRacesCountsDowntimeOnlyForDeadStores` fails without it.
The rest cost only their own host's time. A store drops a partition only once another has it, a log is trimmed by positions, and streams and ids end by the log's time.
A third review read that change, and found no fault. It ran no variation.

Index: time | a leader whose clock raced voted healthy sites out
