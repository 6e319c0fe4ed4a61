# A slow clock took old answers for new ones

**How it showed.** One random story had [once been 275 ms ahead](bug-one-racing-clock.md#the-attempt-to-break-it), so an independent review wrote an adversary for the bench. A minority of clocks change their rate
or leap several times a second, and now and then nobody is heard. It measures what a lifetime can lose: what its stamp was behind, and what its end is ahead. **Holds ended up to 1.2 s early,** and 1.0 s on links of 70 ms.

| cause | fix |
|---|---|
| Whether the last answers were recent was judged by the very clock that they were to bear out. To a slow one they stayed recent until their places were out of touch | The own clock must also keep up with the ticks since those answers. One that took over eight ticks bears out nothing |
| After a silence, the wrong clocks and those yet to answer kept the median low, and so the leader's was not shown wrong | Most places must each bear it out |
| A racing clock measured the way back as long, and so let itself run further ahead. That may have been the 275 ms | No trip counts for more than its ticks |
| In format 5, a right clock that had gained on a slow leader's was taken to have been set, and was put back | It must also have gained on the ticks |
| The rest were awaited after a silence only if all had dropped out of touch, and far ones drop out later | They are awaited after any silence of half a second |

**Tests.** `TestAnAdversaryEndsNothingEarlierThanTheBound`, in both formats, also with lopsided links, elections, restarts and the raise. It fails without the fixes. `-stories` lengthens it.

**Cost.** None on right clocks and links within the 300 ms that are required. Where most answers take over 0.4 s, or half the clocks are ahead of the leader's and gaining, commands wait for a further round trip.

## Why they must wait

Those fixes left 0.2 s and a round trip: 228 ms was seen on links of 70 ms. The leader stamped by its own clock while the last answers bore it out, and learned that it had gone wrong only from the next.

Take a leader that answers a HOLD without news from the others that was sent after the HOLD arrived. If its clock has stood since the last news, all that it sees is as if the HOLD had come that much earlier, and it must give the same deadline.

**The fix** takes the own clock out of every lifetime. It needs no format.

- The log's time is only what most places have shown, so no end comes early.
- A batch that sets a deadline, tells the time or has a script waits until that time has reached a round that was sent after it, so no stamp is behind. Meanwhile the leader asks every 4 ms (but not over links that lag by 0.2 s), and all that wait share those rounds. Other gateways' batches pass it.
- Any other batch runs at once, unless one of its keys or holds has a deadline between the log's time and the own clock's. Then it waits until the log's time has passed that, so nothing is late on right clocks. Reads did so already.
- Ids and streams still age by the own clock, within the old bound. They have slack for that.

**Tests.** `TestALeadersClockThatHasJustGoneWrongEndsNothingEarly` lost 125 ms, and the adversary now allows no loss at all. `TestOnlyATimedBatchAndItsStreamWaitForARound`, `TestACommandThatMeetsAnUnconfirmedDeadlineWaits`,
`TestAStreamIsForgottenByThePresent` and `TestACommandWithADeadlineWaitsOneRoundTrip` show the parts. The whole-system judge no longer allows 0.2 s.

**Cost.** On the demo, HOLD and SET with EX went from 43 ms to about 69, and a lone TRANSFER stayed at 44. A gateway's writes run in order, so where a fifth of payments are holds, nearly all wait: at the pipelined peak the rate was carried, but
a write's median went from 50 ms to 78, and its p99 from 61 to 97. **That misses the target of floor + 25 ms.** [The figures](../docs/performance.md#the-wait-for-the-time). The log's time is up to 50 ms and a way back behind, so holds are released that much later.

**Cheaper cures that do not hold.** They were reasoned about, and not built.

- *Stamp at once, check during the commit, and hold the stopwatch back if the stamp was behind.* A delay on a link looks the same, so each would make all open lifetimes longer for good. And a leader may die between the commit and the check.
- *Release holds a fixed time late.* No fixed time covers a leader whose machine was paused together with its timers. A gateway's date on the request shows that, but it is one more clock, and may be of the same minority.

## The attempt to break it

Only the author's: the adversary found the second, fourth and fifth rows after the first was fixed.

On the demo, a minority of clocks were then stopped, slowed, raced and stepped for 100 s, among cuts, restarts and handovers: at five sites, two and one, and in format 5 at five and two. Of about 500 keys in each run, none ended early or late.

**Power cuts found a sibling.** A restored demo was killed, and started with three wall clocks of eight 2 h behind. The outage was not counted, and a hold lasted 3 s too long. On the bench, three that were ahead and returned first ended everything 2 h early.
A new leader now waits, for 2 s at most, while those in touch differ about the time of day and the absent could outvote them. It also waits until a newcomer that is ahead has been set back, since that seems to agree until then.
`TestADisputedOutageIsNotMeasuredByTheFirstToReturn` fails without either. If the rest stay away, most of those in touch are believed: nothing else can tell the length of the outage.

An independent review raised the format on the demo while three clocks, the leader's among them, were 2 h ahead, 2 h behind, ten times too fast, or at three tenths. Of five holds in each run, none was seen to end early.
[Forced recoveries](bug-recovery-forgets-the-stopwatches.md) showed two bugs.

**The wait** was attacked by another independent review, which found that [PTTL told more than was left](bug-pttl-reads-high.md). Otherwise:

- On the demo, twelve clients set keys and watched them end through every gateway, by EXISTS, STRLEN, TTL, SET XX and a script. A minority of clocks, the leader's among them, raced, crawled and were stepped: in format 6 at five sites, two and one,
  in format 5 at five, two and one, and with new sites among entry points on 1.0.0. No key ended early or late.
- In one run of format 5 the faults had left four of the five clocks in touch wrongly set. Keys then ended up to 0.9 s early and 0.5 s late, which is [the limit before the raise](../docs/protocol.md#the-logs-time). With only two of the five, none did.
- Beside four clients that only ask TIME, PTTL or an empty script, an INCR at the same gateway took 71 to 81 ms instead of 44. At another gateway it took 46 or 47 instead of 45.
- 150 mixed schedules and 150 with wrong clocks passed with no tolerance. SCAN and WATCH near a deadline, the order within a stream and retries were otherwise only read.
