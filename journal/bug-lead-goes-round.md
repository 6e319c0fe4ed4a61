# Under a heavy load, the lead can move again and again without a fault

**Since ended in the models by [a stated minimum](min-link-rate.md),** which also has what was not tried. The rest of this entry is from before that.

**How it shows.** In [the burst on separate machines](peak-on-separate-machines.md#the-burst), the lead moved five times in 26 s with no fault, and twice more just after a failover. Status said "can lose 0".
Each move delays writes. No answer was wrong, no living voter was dropped, and "can lose" erred on the low side, so no promise was broken.

We found two causes. One is fixed, and the other is fixed for an ordinary slow start. **Neither fix has been tried on separate machines.**

## The moves

The logs give each move's reason, but not the readings behind it. So the last column is inferred from the reason, the timing and the code. A move that comes less than 5 s into a term must have been advised as urgent.

| time | move | into the term | the reason in the log | cause |
|---|---|---|---|---|
| 0 s | sjc to chi | 97 s | writes wait 27 ms less | Round trips on busy machines. The hosts were taking a core from sjc |
| 1.4 s | chi to dal | 1.3 s | links to ash and sjc | A new leader's links look thin |
| 2.9 s | dal to sea | 1.5 s | links to ash, sjc and sea | The same |
| 8.1 s | sea to sjc | 5.1 s | writes wait 8 ms less | This was right, since sea is badly placed. The same move was made before the load |
| 25.9 s | sjc to chi | 17.7 s | the link to ash | The link may really have been thin. The hosts were taking two cores from ash, which was also [sending far more than usual](#padding-may-keep-a-link-thin) |
| 67.6 s | sjc to ash | 1.0 s | the link to ash | A new leader's links look thin, and the loss of dal was enough to make that urgent |
| 68.7 s | ash to sjc | 0.9 s | links to sjc and sea | The same |

## Fixed: a dead voter made a move urgent

A move for the sake of better links waits for 5 s, or for only 0.7 s if a seat would be lost meanwhile. The policy asked only whether some voter would lose its seat under the present leader, and not whether the rival could keep it.
After a failover, the dead leader is always such a voter. So any link with too little to spare moved the lead at once. A leader drops nobody while it awaits a rival, so dal was dropped after 2.6 s instead of 1.5 s.

Such a move is now urgent only if the rival could seat a host that is at risk. The story `dead_voter_hastens_no_handover` and `TestAMoveForBetterLinksIsUrgentOnlyIfItSavesASeat` both fail without that.
A living voter's link that reads under half of the log still makes a move urgent, and the logs do not say whether that was also so in the last two moves.

## Partly fixed: a new leader's links look thin

A follower's links are tried with padding, which has a different TCP connection from the log's entries. The connection for entries is nearly idle until the site leads, so its window may be small. It must then carry the whole log at once, and the writes that waited for the election.
A queue stands while the window opens, and after about half a second the meter takes the rate so far for the link's capacity. Another 0.7 s makes 1.2 s, which is close to the 1.3 and 1.5 s above, and to the 1.4 s of a move in the run with the outage.
Nothing tries the link again for 3 s. Meanwhile the followers have seen no limit, which the policy takes for unlimited capacity, so any of them looks better.

`TestASlowStartIsNotTakenForAThinLink` runs the real meter on a model of slow start, with a link of 1,000 Mbit/s, a round trip of 70 ms and a log of 272 Mbit/s. Before the fix it gave these readings.

| the window grows in each round trip by a factor of | the link reads under half of the log for | with its window open, it still reads | for |
|---|---|---|---|
| 2 | 0.14 s | 257 Mbit/s | 3.1 s |
| 1.5 | 0.63 s | 332 Mbit/s | 3.1 s |
| 1.25 | 1.26 s | 577 Mbit/s | 3.2 s |

Status had shown 130 to 320 Mbit/s. "Can lose" counts on no link that reads under about three times the log, so each of these readings can lower it.
But only the last row is slow enough for an urgent move. So an ideal slow start is not the whole cause: it also takes a busy machine, lost packets or the backlog. We recorded no TCP windows, and cannot say which.

We built none of these options. Each changes how soon a real fault is worked around, and so needs runs over real TCP with delay.

| option | what speaks against it |
|---|---|
| A new leader takes no advice about links for 5 s | It would drop the voter instead, unless that waits too. Then a leader whose links are really thin costs 5 s more, of the 10 s in promise 5 |
| A rival must have been seen to carry more than the leader | It has been: its padding passed, on the other connection |
| Lift a limit as soon as the queue has drained and the link carries the demand | This is the smallest change, and would cure the stale readings. But a leader slows writes to a thin link, which also drains the queue, so a true limit could come and go. It would not cure the last row |
| Send followers' padding on the connection for entries | This is the most promising, since it opens the right window and measures the right connection. But a new leader's first entries could wait behind up to 0.8 s of padding |
| Ask the kernel whether a connection is in slow start | That describes only the first hop, and the simulations have no kernel |

**The fix** is none of those. A link's capacity is steady, and an opening window is not. So the meter sets no limit while the later half of its intervals is a quarter faster than the earlier half, and above 1.25 Mbit/s.
A link that becomes thin shows a falling rate, and is found as soon as before. One whose rate jumps about is found an interval or more later, at 0.1 s each. The test now passes, and also counts the time for which the link reads under half of the log.

The first version ignored every rising rate. A limit that was already known would then have stayed at its lowest reading for 3 s, where it used to follow the rate upwards. `TestAKnownLimitFollowsARisingRate` covers that.

Real TCP sends each window in a burst, so we tried that too, at ten phases against the meter's ticks. The table gives the runs of ten that showed any limit, before and after the fix.

| round trip | growth of 2 | 1.5 | 1.25 | 1.1 |
|---|---|---|---|---|
| 20 ms | 0, 0 | 0, 0 | 0, 0 | 10, 0 |
| 45 ms | 0, 0 | 10, 0 | 10, 0 | 10, 4 |
| 70 ms | 10, 0 | 10, 0 | 10, 1 | 10, 9 |
| 130 ms | 10, 0 | 10, 4 | 10, 4 | 10, 10 |
| 200 ms | 10, 1 | 10, 10 | 10, 10 | 10, 10 |

**Still open.** A window that opens very slowly passes for a limit, as `TestAWindowThatOpensVerySlowlyIsNotTakenForAThinLink` shows. To tell the two apart takes a longer look, and a link that is really thin would hold writes up for that long.

## Padding may keep a link thin

From about 15 s after the first move, the log at ash sent 160 to 200 MB/s, where the other followers sent 70 to 100. At the same time, a gateway at nyc went from receiving 1.5 MB/s to 8.
That fits a rule in `lognode/links.go`: a site whose links to all sites look full tries its link to every gateway at the whole rate of the log, to show which end is thin. With 24 gateways, that padding may itself keep the site's links full.
Trying one gateway of each entry point would bound it. We have not reproduced this, and the counters do not say what the bytes were.

## Wrong guesses

- That the moves came from padding which underrates idle links. It may do that, but each new leader's links had looked sound while they were idle, and thin only once they were in use.
- That the moves caused most of the backlog. At one gateway at den, a write's p99 rose by 2 s over the first three moves, and by 0.7 s over the fifth. It rose by 2.8 s in five seconds shortly before the fifth, with no move at all.

Index: availability | a dead voter made a handover urgent, and a slow start looked like a thin link; ended in the models by a stated minimum
