# Slow disks and empty sites, on separate machines

## The question
At the peak on 40 million accounts, are payments back within 50 ms of their usual p99 three seconds after a log's disk has become slow? How long do four empty sites take to vote? Where does the time go, now that the rules for moving the lead have changed?

One machine cannot answer this. All its logs share a disk whose own stalls put the usual p99 at 100 to 250 ms, which hides a difference of 50.

## The run
A model ran `3a2bdcbb` once, on 21 machines as [before](where-the-time-goes.md#the-run), with the same limits: the history fitted in memory, and the clients pipelined. No bare write ran beside it. **No answer was wrong, and all 40 million balances were right.**
A disk was made slow by a cap of ten operations a second, which gave syncs of 0.2 to 0.4 s. Sites were cut off without a reset, and then killed and emptied. Latencies are at nyc, den and lax, whose floors for a write are 40, 42 and 68 ms.

| phase | a write's p50; p99, ms | slowest | the time went to |
|---|---|---|---|
| the peak, 83 s | 53, 56, 81; 80, 82, 113 | 0.17 s | The executor ran for 52%, and waited for records for 48%. A release took 27 ms, and the leader's sync 0.8 |
| a slow disk at dal, which the leader's quorum used, 25 s | 77, 79, 105; 96, 98, 132 | 0.15 s | The next site is 22 ms further. Dal was voted out after 3 s |
| **a slow disk at the leader, the first 8 s** | 3,800, 3,200, 2,600 at first | **4.6 s, and 690,000 over 2 s** | The lead moved after 4.0 s. Until then the windows let 65,000 writes a second through, and the executor was idle for 72% |
| a follower is lost, twice | p99 75 to 141 | 0.22 s | |
| the leader is lost, of four sites and of two | p99 460 to 605 | 0.72 and 0.77 s | All gateways were on time after 1.1 s |
| four empty sites return, until a second votes | 61, 91, 113; 100, 126, 155 | 0.19 s | It voted after **72 s** |
| until all five do | 44, 64, 86; 69, 99, 130 | 0.27 s | The others voted after 129, 175 and **205 s** |

At the peak the leader's log took 2.0 cores, another log 0.9, a store of the leader 1.0, another store 0.5 and a gateway 0.6, with the kernel's share.

## What it says
- **The steady peak meets its gate here.** A write's p99 was 40 to 45 ms over the floor, against 50, and a read's 18 to 36, against 30. So the larger tail on one machine is mostly its disk's.
- **A follower's slow disk meets its goal:** the p99 rose by 16 to 19 ms.
- **Empty sites return one at a time,** in 30 to 70 s each for 11 GB, and delay nobody. A store took 85 to 125 MB/s, against a gate of 150, so the goals of 30 and 60 s are missed. No machine was full, and we did not find what limits a copy.
- **The lead moved three times for starvation,** each time at 52 or 53%: twice while the accounts were opened, and once under the backlog. It never moved in the steady peak.

## The leader's slow disk
The lead left a disk at once only if its best sync of the last second took over 250 ms. Below that it moved for speed, after 5 s of calm. This disk had one sync of under 300 ms in each second, so it probably kept falling between the two rules. Our drills had used a steady 300 or 500 ms.

The move is now urgent whenever the leader's disk is slow by comparison and another site would save 50 ms. In the simulation, with syncs of 200 ms, the lead had moved after 6.2 s. Payments are now back to normal within 3 s (`TestTheLeadLeavesADiskThatIsOnlySluggish`). **That has not been run at the peak.** The windows still shrink while the disk is slow, so some seconds of backlog will remain.

**A wrong turn.** The new story failed with the fix too, and we first removed the 0.7 s for which urgent advice must stand. The real cause was that the story's cluster was so young that the other sites' caches were still cold. The wait stays.

Index: speed, in the order of the work | the peak with a slow disk at a follower and at the leader, and the return of four empty sites
