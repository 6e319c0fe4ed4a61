# A flood of reads starves the furthest gateways

This bug is open.

**Who found it.** The model that ran [the peak on separate machines](peak-on-separate-machines.md). In an audit, the LOOKUPs of the furthest gateways were starved while the others finished.

**How it shows.** `TestAFloodOfReadsLeavesTheFurthestGatewaysTheirShare`, which is expected to fail, runs 24 real windows against one modelled queue that serves 600,000 reads a second. The gateways are 2, 25 and 70 ms away, and the furthest begin last.
One of those gets 3,200 reads a second, and a nearer one 78,000. We have not shown that this is all that happened on the real machines.

**Cause.** The leader serves reads as they come. Each gateway's window aims at a queue of 100 ms above its own floor, so those with a higher floor take the room. In the test the floors, less the distances, differ by only 12 ms.
The term that favours small windows is too weak against that. A window that shrinks in vain also raises its floor, and then starves others.

**Attempts.** Each figure is the least share that any gateway got, as a part of an even one. It is the worst of 24 cases: 3 or 24 gateways, three capacities and four orders of starting.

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

**What is left to try.** No gateway can see the others' shares, so the leader and its stores should give gateways turns. Each window would then see only its own queue.
