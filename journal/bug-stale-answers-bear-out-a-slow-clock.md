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

## The bound

A leader stamps by its own clock while most places bear it out, and so at least one right clock does. That clock's answer was given one way ago, and arrived at most two ticks ago: the stamp is behind by at most 100 ms and the way back.
The leader may run 100 ms past that answer and half its trip: the end is ahead by at most 100 ms, and by what half the trip is more than the way back. Together that is 0.2 s and less than a round trip.
This leaves out the grain of the ticks, so the figures that we rely on are the adversary's. In 450 stories for each length of trip:

| longest round trip | 10 ms | 70 ms | 300 ms |
|---|---|---|---|
| earliest end | 190 ms | 228 ms | 343 ms |

**It cannot be zero unless commands wait.** Take a leader that answers a HOLD by its clock, without news from the others that was sent after the HOLD arrived. If its clock has stood since the last news, all that it sees is
as if the HOLD had come that much earlier, and it must give the same deadline. So every command that sets a deadline, or meets one, would have to wait for a round trip to most places, and the commands behind it in its stream too,
on right clocks as on wrong ones. That is what a leader in doubt does, and on the bench it is then never early. We have not made it the rule: it would at least double the latency of every payment beside a hold.

**What is left.** The ticks come from the process's timers. If those slow down with the clock just as the answers stop, the leader is as one that was frozen: only the dates on requests show it, in format 6.
A place whose answers pause for a second is out of touch, and on links near that length the wrong clocks can be left as most: with trips of up to 0.9 s, 3 stories of 300 went ahead, by up to 19 s. [That was fixed later](bug-wrong-clocks-left-alone.md#three-ways-in-which-a-minority-became-most).

## The attempt to break it

Only the author's: the adversary found the second, fourth and fifth rows after the first was fixed.

On the demo, a minority of clocks were then stopped, slowed, raced and stepped for 100 s, among cuts, restarts and handovers: at five sites, two and one, and in format 5 at five and two. Of about 500 keys in each run, none ended early or late.

**Power cuts found a sibling.** A restored demo was killed, and started with three wall clocks of eight 2 h behind. The outage was not counted, and a hold lasted 3 s too long. On the bench, three that were ahead and returned first ended everything 2 h early.
A new leader now waits, for 2 s at most, while those in touch differ about the time of day and the absent could outvote them. It also waits until a newcomer that is ahead has been set back, since that seems to agree until then.
`TestADisputedOutageIsNotMeasuredByTheFirstToReturn` fails without either. If the rest stay away, most of those in touch are believed: nothing else can tell the length of the outage.

An independent review raised the format on the demo while three clocks, the leader's among them, were 2 h ahead, 2 h behind, ten times too fast, or at three tenths. Of five holds in each run, none was seen to end early.
[Forced recoveries](bug-recovery-forgets-the-stopwatches.md) showed two bugs.

It then tried to end the 0.2 s, with a story in which a lifetime lost 125 ms.

- **A leader that is never sure of its clock** was built, and run on the bench. The adversary then ended nothing early, in all of its 180 stories. But on right clocks, with round trips of at most 70 ms, commands waited up to 100 ms before they ran. We did not keep it.
- **Expiry that lags by the bound** was not built. Every key would outlive its deadline by over 0.2 s, on right clocks too, which is a wrong answer of its own. Holds have a second of grace, but a lag would take a third of that from a burst of expiries,
  and let a CAPTURE succeed after the deadline.

## The margin for holds

We later built both cures.

| | each command with a deadline waits for the time (commit cd3299e) | **holds are released after a margin** |
|---|---|---|
| holds that end early, against the adversary | none | none, in 1,350 stories |
| keys that end early, likewise | none | by up to 343 ms, as before |
| all clocks set wrongly by up to 0.5 s, and a minority running wrong | 8 stories of 150 ended a lifetime early, by up to 113 ms | no hold in 150 stories; keys by up to 390 ms |
| a lone HOLD on the demo | 43 ms became about 69 | no command waits |
| writes at the pipelined peak | the median rose from 50 ms to 78, and the p99 from 61 to 97 | no command waits |
| the release of a hold | up to 50 ms and a one-way trip later | 250 to 300 ms later on links like the demo's, and 500 ms at most |

The wait lost. A gateway's writes run in order, so where a fifth of payments are holds nearly all writes waited, on right clocks too, and the peak missed its target for latency.

The margin is the bound above: 0.2 s and a round trip to most places. The trip is counted in ticks, since the leader's clock is the one in doubt. The margin stops at 500 ms, which covers the longest links that the cluster allows.
It applies to CAPTURE as to the sweep, or a capture could be refused early. So a CAPTURE just after the deadline now succeeds. It needs no new format.

On one site with real processes, eight holds were released 35 to 117 ms after their deadline by release 1.1.0. With the margin, 24 holds in three runs took 269 to 376 ms.
So the margin takes a quarter of the second that a burst of expiries has. We could not measure what that leaves: on four shared cores, `holdout drill neighbour/expiries` was overloaded before any attack.
Its latest hold was 3.95 s late with the margin and 4.76 s without beside a burst of holds, and 1.25 s against 0.64 s beside a burst of keys.

**Keys get no margin.** A key must not be read after its deadline, so a margin would trade a rare early end on wrong clocks for a late one on right clocks, every time. The bound stays a stated limit for keys.

**Other attempts in commit cd3299e,** against the wrongly set clocks of the third row, also lost. Waiting for every place in touch let any one racing or distant clock stretch the wait to 330 ms.
Setting each clock back to the stamp of a round needed no wait, but with 5 ms of jitter the log's time lost 0.9 s a minute.

**Tests.** `TestALeadersClockThatHasJustGoneWrongEndsNoHoldEarly` and `TestClocksThatDifferEndNoHoldEarly`. The adversary and the whole-system judge now allow a hold no early end.
The figures are from `go test ./internal/lognode/logtime -stories 150 -v`.

## A margin for locks

An independent model testing the voting gave a lock two holders on real processes, with the leader's clock two or three times too fast. So we tried a third cure, which is neither early nor late.
In commit e421365f, a SET NX that finds its key expired for less than the margin is deferred until the margin has passed.

| on the demo, on three shared cores | without it | with it |
|---|---|---|
| tries of 30 in which a lock had two holders | 2, for up to 39 ms | none |
| a payment's p99 on right clocks, if its connection also asks 50 times a second for one of 12 locks of 1 s | 61 ms | 584 ms |
| the same beside about 2,000 `SET NX EX 15` a second, on 10,000 keys | 55 ms | 9.6 s |

We had expected each command to wait for one margin at most. But a connection's commands run in order, so the waits add up, and ordinary traffic came close to the deadline of 10 s with no fault at all. That is a worse bug, so we undid it.

Running the command at once and delaying only its reply would not add up. It was not built: it needs a new kind of reply, and on such a connection nearly every payment would still wait for most of a margin. The limit for keys stayed, until [writes came to wait for proof](bug-one-wrong-clock-gives-a-lock-two-holders.md).

Index: time | a leader whose clock slowed while nobody answered set deadlines a second early; why holds get a margin, and commands do not wait for the time
