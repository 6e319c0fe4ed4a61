# Measuring links, and admitting what they carry

## The problem

Nothing measured a link. A leader inferred a thin one from its followers' lag, from how long the gateways said that they had waited, and from up to 256 KiB of ballast.
Gateways kept their own record of which leaders had failed them, so as not to depose one after another. Each rule answered one chaos run, and three things stayed broken:

- `laggard/backbone` failed at the peak. The executor slowed down before any follower was 1.2 s behind, so nobody was dropped.
- Once gateways bounded their queues by delay, lag and long waits stopped forming at all. In `laggard/leader-of-5` a leader on links of 0.5 Mbit/s then kept the lead until the drill healed them
  (5,000 writes a second, one run: no election in 12 s, and the full rate after 18.8 s). Good admission control hides exactly the symptoms that the old rules looked for.
- A link that was idle, as between two followers, was never looked at until it was needed.

The function that [chooses who votes and leads](../docs/protocol.md#who-leads-and-who-votes) needs two numbers for each link instead: what it carries, and what is asked of it.

## What a link carries

We reasoned about the first four, and built only the last.

| option | verdict |
|---|---|
| Ask the kernel (`TCP_INFO` has a delivery rate) | It describes the first hop. Behind a proxy, as in the demo, that is the loopback; and the whole-system simulation has no kernel. |
| One-way delays from timestamps | Clocks may drift by a tenth, and a longer route looks like a queue. |
| The bytes that a follower acknowledges | That is the least of its link, its disk and the load. It says nothing of idle links or of gateways. |
| A transfer at full speed on every link, now and then | To show 135 Mbit/s for half a second takes 8 MB. Between five sites, every 3 s, that is 430 Mbit/s: nearly as much again as replication. |
| **A mark behind the data, announced on another connection** | Chosen. |

The announcement and the mark take the same route, so the round trip cancels out, and only the receiver's clock times the interval. While each mark is still missing when the next
is announced, the link has had more to send all the time, and the delivery rate is its capacity. That is BBR's distinction between samples that the application limits and those that the link does.

Three things also delay a mark, and each has a case in `TestOtherDelaysShowNoLimit`. A receiver that is busy says so in its report. A pause delivers several announcements at once, so no interval counts for more than 150 ms
of the 350 that a queue must stand. A connection that is being made moves no bytes, so a lane must have moved twice.

**Idle links** get padding on the lane of heavy commands, where no payment waits behind it. A steady stream at the needed rate would have left two minutes of padding queued on a link of 0.5 Mbit/s before the first report came back.
So one piece is under way at a time. The first is 20 ms' worth of the need, and each later one at most four times the last. A sound link passes the first: 0.7% of the log's rate, every 3 s.

| the link was throttled to | it was measured at | how |
|---|---|---|
| 4 Mbit/s, leader to follower, 10,000 writes a second | 3.9 to 4.0 | under load |
| 13.3 Mbit/s, all links between sites, 40,000 writes a second | 13.1 to 13.3 | under load |
| 8.3 Mbit/s, likewise, 25,000 writes a second, on a machine with a load average of 250 | 7.2 to 8.0 | under load |
| 0.2 Mbit/s, gateway to follower | 0.13 | with padding |

The figure is what is left for these two processes' writes. Heartbeats, reads and copies between stores take their share first, which is why the last row is low.

## What is asked of it

This section is history: the demand is now [what was served](floods-and-copies.md), and not what was offered.

**The first version was wrong.** Gateways reported the writes that they were offered, and the leader let that figure fall only slowly while its links were full. But pooled clients that wait send less, and each new
leader began from the sunken figure. With 40,000 writes a second, about 38 Mbit/s of log, the demand read 19.7 against a link of 13.1, and 28 against one of 26.2. A little lower, and a link that refused a third of the payments
would have counted as enough.

Only the gateway knows that its clients are waiting, so it now holds the figure while they do. That also took two functions out of the leader. The error is now on the high side, since retries count as offers:
26.6 to 35.5 Mbit/s for a true 24 or so. It lasts only while writes are held up.

A bulk load takes whatever there is, so counted as offered it would always exceed the links, and cost sites their votes. We reasoned that out, and did not see it happen.
So at first deep pipelines could not move the figure at all while they were held up. **That was wrong too.** In `laggard/backbone --pipeline` at the peak, two sites kept their votes on links of 50 Mbit/s
until we stopped the run after 27 s. As we read it, a cold start had counted as being held up, and each gap in the queue then pulled the figure down to what the links carried.
Writes now count as held up for a second longer, and pipelines may raise the figure to 80% of the rate at which they are answered. The drill then passed: one site was left 9 s after the throttle,
with the links measured at 49.8 to 50.2 Mbit/s and the demand at 87 to 94, for a true 135. That was one run, on a 32-core machine that had other work. Two handovers came first, each to a site whose thin links had not shown yet.

## Admission

No second mechanism was needed. The gateway's window already keeps the queue in the cluster near 100 ms, whatever causes it. Two things were added:

- The executor waits while the links to the voters hold more than 250 ms of unreleased entries. What gateways had already sent then queues before the log and not in it, so a change of membership does not wait behind it.
- A gateway that knows a link to be the cause gives its queue no grace as a burst, and its refusals name the link and both rates. A command still waits 150 to 750 ms first, since a quicker refusal only brings the client back sooner.

What was written in the half second before a limit shows is still in the way. On a link of 0.5 Mbit/s that can be minutes' worth, so such a leader resigns instead of handing over.

## Testing the word of "can lose"

`TestLastingFaults` leaves one to three faults in place in the whole system, and then loses as many sites as status says that it can. The old rules broke their word in 3 of 48 schedules.
The first version of the new ones did in 5 of 96. In four, no gateway was alive and the leader still gave a number. In the fifth, a link between two followers lost a fifth of its packets and counted as sound,
since TCP delivers every probe in the end; the leader's death then cost 10.4 s. A probe that is 300 ms late now counts as lost.

## The drills

`holdout drill NAME --writes 15000 --reads 30000`, with pooled clients, once each on an 8-core virtual machine. `two-million` and `disks/stalled` ran in the short form. All kept the promises.

| drill | result | aim |
|---|---|---|
| `laggard/leader-of-5`, `-of-3`, `-of-2`, `leader-to-clients` | the full rate after 6.6, 4.0, 7.9 and 4.9 s | 10 s |
| `laggard/inside-of-5`, `inside-of-3`, `needed-of-3` | after 0, 7.5 and 6.3 s; the last two [used to take 32 s](drill-findings.md#a-needed-voter-that-is-just-too-slow-keeps-its-vote), at 30,000 writes a second | 10 s |
| `laggard/leader` | after 4.1 s, but with **three** changes of leader | 10 s, and one |
| `laggard/leader-of-4` | **after 58.5 s**, with one change of leader and one of the voters. We did not keep its logs. It did not recur in 17 more runs on those rules (12 of them long), which took 2.9 to 5.2 s. One latency of over a second near the end of the minute would give this figure | 10 s |
| `laggard/two-million` | **waits of 0.57 to 1.42 s** for a follower; the full rate **11.3 s** after the last site's return | 0.25 s; 10 s |
| `laggard/backbone`, `narrow-of-2`, `disks/stalled` | passed | |
| `grey`, five variants | the worst wait after the second failure was 0.07 to 1.23 s. Under the old rules the three that we ran all failed, with no write until the link was mended | 2 s |

The short forms of all 14 `disks` drills passed at 2,000 writes a second.

**At the peak only `backbone` has passed**, with `--pipeline`. We tried the laggard drills there with pooled clients, on one 32-core machine, and learnt little. The drill's own process ran out of open files, which is mended, and
its 19,000 connections carried only about 55,000 writes and 170,000 reads a second. `backbone` had not ended after 170 s, probably because that load fits its links of 50 Mbit/s.

**Not measured:** what the marks and the padding cost at the peak, and how trials fare under a real network's slow start and token buckets.

Index: speed, in the order of the work | finding what a link carries without loading it, and admitting no more than that
