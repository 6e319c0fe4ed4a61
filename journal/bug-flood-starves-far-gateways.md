# A flood of reads starves the furthest gateways

**Who found it.** The model that ran [the peak on separate machines](peak-on-separate-machines.md). In an audit, the LOOKUPs of the furthest gateways were starved while the others finished.

**How it shows.** `TestAFloodOfReadsLeavesTheFurthestGatewaysTheirShare` runs 24 real windows against one modelled queue that serves 600,000 reads a second. The gateways are 2, 25 and 70 ms away, and the furthest begin last.
One of those got 3,200 reads a second, and a nearer one 78,000. We have not shown that this is all that happened on the real machines.

**Cause.** A store served reads as they came. Each gateway's window aims at a queue of 100 ms above its own floor, so those with a higher floor take the room. In the test the floors, less the distances, differ by only 12 ms.
The term that favours small windows is too weak against that. A window that shrinks in vain also raises its floor, and then starves others.

**Attempts in the gateway, which all lost.** Each figure is the least share that any gateway got, as a part of an even one. It is the worst of 24 cases: 3 or 24 gateways, three capacities and four orders of starting.

| change | least share |
|---|---|
| none | 12% |
| all full windows drain together, to find their floors | 3% |
| the term for small windows times 2, 3 or 4 | 15%, 36%, 7% |
| that term grows with the round trip | 11% |
| a raised floor gets no room above the present delay | 9% |
| a raised floor lapses at each drain | 14% |
| the target rises by 7% for each halving of the window | 28% |
| the last two together | 63% |
| the same with 6% or 8% | 10%, 13% |

The 63% looked like a fix, but its neighbours show that it was luck. It also fails `TestWindowsThatShareALeaderKeepItsQueueShortAndStarveNoShard`, where a shard is left 6% once writes have really become slower.
`94167b30` has it.

**Fix.** No gateway can see the others' shares, so no rule of its own could be fair. A store now gives the gateways turns, by the number of keys that they ask for. Each window then sees only its own queue. With the store's queue in the model, the least share is 99% in all 24 cases.
The leader needed no change: it passes on each gateway's reads from that connection's own goroutine, and its streams already take turns.

The leader's probe must not get a turn of its own. Its answer stands for those to all earlier reads, so a store with a long queue would have looked quick, and never been hedged. It still goes last.

The starvation did not repeat on one machine. With the demo's stores on one busy core, each of three gateways got about 200,000 LOOKUPs a second, before the fix and after. So the gain is shown only in the model, and a full link would still be shared as before.

**Cost.** About 0.5 µs for each fetch while the queue is full. Heavy reads and pages of postings have other queues, which budgets limit and not these windows.

**Tests.** That one, `TestAFloodIsSharedWhateverItsSizeAndWhoeverBeginsIt`, and `TestAGatewaysReadPassesAnothersFloodAndTheLeadersProbeDoesNot` on a real store.

Index: availability | under a flood of reads, the furthest gateways got a small part of their share
