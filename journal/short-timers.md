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
| Leaders whose heartbeats were never answered wrote on, past the lag bound (1 of 8,000 seeds) | Each had the lease of its votes, and none could drop the silent voter | Votes give no lease while a voter has been silent for 1.5 s |
| The leader died right after its first answer, and nobody could be elected (a test of the real server) | On the lease of the votes, that answer left before the followers were cleared of suspicion | Nor if a voter was a suspect |
| Two lost messages cost a copy, at two sites 300 ms apart | Raft needs two or three round trips for each loss, and `Stall` was fixed | It is at least eight round trips |
| Two candidates that could not hear each other took turns for good (1 of 7,000 seeds) | Each one's repeated requests voided the other's tickets | Only the first vote in a round does |
| Every new leader resigned at once, with all hosts sound (1 of 3,000 seeds) | The change that it inherited needed a site whose lag it had inherited too, and which could catch up only under a leader | A site in touch gets 1.2 s |

Tickets had another: a voter with a stalled disk gives its pre-vote first, since that needs no sync, and then never votes, while the others' tickets always come too late.
So a refusal for want of a ticket brings one, for the next round of the same term.

Changing the simulator's dice also showed that several stories had passed by luck. A handover for speed restarted every probation and grace, so it now waits for seats that are about to change hands,
and for a successor whose stores are current. A vote that could no longer be won was waited out. Two stories could fail merely because their clients happened not to write for 500 ms.

## What it gives

In the simulator, with the demo's round trips, a write every 8 ms from each entry point, and 60 seeds a cell: the worst wait of any client in ms, as median and worst.
Its clients find a new leader at once, and its hosts never pause, so these are the protocol's share alone.

| | five sites | four | three | two |
|---|---|---|---|---|
| the leader is killed | 404, 435 | 483, 523 | 497, 556 | 745, 811 |
| the leader is cut off | 440, 489 | 494, **689** | 515, **606** | 748, 814 |
| a follower is killed | 81, 105 | 103, 109 | 98, 145 | 667, 750 |
| a handover to any voter | **214, 232** | **231, 269** | 199, **268** | **227, 297** |

A first version, with a promise of 250 ms and neither round trip saved, took 589 and 641 ms for a kill at three sites, and 248 and 272 ms for a handover at five. A handover still needs
three and a half round trips between sites, and two trips to the entry point, so 200 ms is out of reach between far sites. Asking for pre-votes before the promise ends would save a failover one more round trip. We did not build it:
the term would move that much sooner, so it buys no more than a shorter promise does, at the same price in false alarms.

## What it costs

| | for | needless elections | needless shrinks | the promise |
|---|---|---|---|---|
| The peak (pipelined, 900,000 accounts, TLS), on eight virtual machines of 8 cores with the demo's round trips | 7.5 min | 0 | 0 | never over 250 ms |
| The same machines at a tenth of the peak, each losing 1% of the packets that it sends | 2.5 min | 0 | 0 | never over 250 ms |
| The same, with 270 ms added to every round trip, at once | 1.5 min | 0 | 0 | 750 ms |
| [The peak from ordinary clients](earlier-capacity-runs.md#the-peak-from-ordinary-clients), on eighteen virtual machines with busy hosts | 30 min | 0 | 0 | not noted |
| The demo under the race detector, all 21 servers on two cores that other work shared, and overloaded | 4 min | 0 | 0 | 590 to 1,200 ms |
| The simulator, at five, three, two and one sites: 300 ms, 1% loss, both, and 100 ms of jitter | 1 h each | 0 | 0 | |

These are mostly minutes, where we wanted an hour on a busy machine. On a busy machine the price is paid in failover instead: any pause of over about 40 ms lengthens the promise for up to a minute.

**The run with 300 ms found a fault elsewhere.** The gateways took the longer path for a queue, and held writes to a tenth of the load for 25 s or more, with a p99 over 20 s. The leader now tells each the network's floor.
On the demo, at 7,500 writes a second, the worst wait after such a step is now 2.1 s, and it is over in about 4 s.

**Idle CPU is unchanged.** Heartbeats to sites are more frequent, but witnesses whose answer does not count get only every third, and so sync less. Two idle demos side by side on a shared 32-core EPYC, old against new, took
0.81 and 0.76, 1.38 and 1.37, 1.48 and 1.50, and 1.43 and 1.41 cores.

Index: speed, in the order of the work | a promise of 200 ms that grows with the delays, and what it costs in false alarms
