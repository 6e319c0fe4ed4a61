# Short timers that follow the network

## The problem

A failover took 1.3 to 1.6 s, and 1.2 s of that was the promise: 0.6 s of lease, 0.5 s for a clock's step, and a margin. Once [reads were confirmed and votes
had tickets](model-without-clocks.md), no answer rested on the lease, and the promise could be as short as false alarms allow. The targets were 600 ms for any client at the
leader's death, 1 s at either of the last two, and 200 ms for a handover, with no tuning for slow or lossy networks, and no more idle CPU.

## What we chose

**One measurement sets the promise.** The leader times how old its newest confirmed heartbeat had become when a later one was confirmed. That is exactly what a lease must cover,
and it takes in the round trip, its jitter, lost packets and pauses at either end. It asks for 1.5 times the worst of the last 30 to 60 s, and at least 200 ms.

- *Not a mean and a deviation for each link*, as TCP has. Pauses are rare and large, so they vanish in a smoothed deviation. And the worst link would let one bad host slow everybody's failover.
- *Outages are left out.* If they counted, a site that had been frozen for five seconds would ask for 1.2 s when it next led, and the second failure of an afternoon would be as slow as before.
- *The length travels with each heartbeat and its reply*, so hosts need agree on nothing. Three ways to get that wrong each have a mutant: shortening a promise, counting a reply by the length asked for since, and a short promise after a restart.

**The last but one is dropped after 500 ms**, and only if nothing at all comes from it and no other voter hears it. Its own link's gaps stretch that, since TCP turns a lost packet into a gap.
`Stall` stays at 1.2 s for a site that is slow and not dead, and `Lately` at 500 ms: we tried neither shorter, since no failover waits for them.

**Two round trips came out of every change of leader.** A vote is a promise too, so the winner appends writes right behind its first entry. And a leader that hands over waits for the last
release, but not for a far successor's acknowledgement.

`clock_drift` is gone, since a longer promise no longer buys any safety. `election_timeout` sets the least promise.

## What went wrong on the way

Short timers made races real that 1.2 s had hidden. The simulator found each.

| what happened | why | the rule now |
|---|---|---|
| A candidate got all its votes, and did not lead (866 ms, against a median of 454) | Another site's probe told it of a later commit index, and Raft drops a candidacy on that. It used to arrive 700 ms before the election | A candidate ignores such news |
| A leader that was cut off with one witness moved its marker, and nobody could be elected | Its peer counted as dead at 500 ms, while the witnesses that went silent with it still counted as in touch | The quick verdict waits until all who count as in touch have answered in the last 250 ms |
| The dead leader was still first in the order of candidates (seen by reading, and kept as a mutant) | Gossip is good for 500 ms | A follower reckons without a leader that is half a promise late, and probes at once |
| A deposed leader took requests for a second after its successor served | It resigned only after 1.2 s | After three promises |

Tickets had one of their own: a voter with a stalled disk gives its pre-vote first, since that needs no sync, and then never votes, while the others' tickets always come too late.
So a refusal for want of a ticket brings one, for the next round of the same term.

Changing the simulator's dice also showed that several stories had passed by luck. A handover for speed restarted every probation and grace, so it now waits for seats that are about to change hands,
and for a successor whose stores are current. A vote that could no longer be won was waited out. Two stories could fail merely because their clients happened not to write for 500 ms.
