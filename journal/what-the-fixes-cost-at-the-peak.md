# What the fixes to the stores and the ledger cost at the peak

**Question.** The redo log is now synced sooner, write-backs come earlier, and a store writes its own state twice. Does the peak's tail pay for that?

**Method.** One virtual machine with 32 AMD EPYC cores and one disk ran all five sites. These runs are shorter and smaller than those of [the manual](../docs/performance.md), and were meant only to catch a large loss.

    bench/measure --accounts 10000000 --pipeline --day 0 --writes 150000 --reads 600000 --duration 45s

Release 1.4.0 and commit `3b973462` ran in turn, in that order. Every run carried the whole load, and every balance was right. Latencies are in ms at the worst entry point, whose floor is 68 for a write and 46 for a read.

| | release 1.4.0 | `3b973462` |
|---|---|---|
| a write's median | 80; 79; 79 | 84; 81; 79 |
| a write's p99 | 132; 123; 124 | **240; 249; 269** |
| the slowest write | 293; 167; 180 | 350; 321; 459 |
| a read's p99 | 65; 59; 59 | 66; 64; 62 |
| the p99.9 of a log's sync | 30; 35; 35 | 80; 90; 70 |
| the cores of logs, stores and gateways | 11.7; 10.8; 10.2 | 11.2; 11.0; 10.6 |

So a write's p99 doubled, with the tail of the logs' syncs, and the cores and the bytes written stayed as they were.

**A search for the commit failed.** We then ran three earlier commits in turn, twice, for 38 s each.

| commit | it adds | a write's p99 |
|---|---|---|
| `99bf7262` | the trail, rights, imports and format 10, and none of the fixes to the stores | 123; 263 |
| `019eca88` | the counted indexes of holds | 132; 119 |
| `f79cf3cf` | the earlier syncs of the redo log | 126; 1,463 |

A commit without those fixes also had the long tail, and each commit also had a short one. So these runs blame no change, and clear none.
All five bad runs stood second in a pair. The [disk's own stalls](stalls-of-the-virtual-disk.md) may come in step with the pairs, so we changed the order.

## The other order, and the counted work

`41dcebf0` then ran first in each pair, on two machines of that kind.

| a write's p99 | `41dcebf0` | release 1.4.0 |
|---|---|---|
| a busy host, 45 s | 2,208; 2,021; 179 | 218; 730; 898 |
| a quiet host, 40 s | 114; 131; 319 | 113; 121; 164 |

On the quiet host the tail grew from run to run for both builds, as the disk got slower. Its counters and the processes' own were read meanwhile.

| | `41dcebf0` | release 1.4.0 |
|---|---|---|
| MB/s that the logs wrote | 144; 143; 131 | 145; 145; 145 |
| and the stores | 239; 233; 230 | 238; 239; 235 |
| the disk's writes a second, in the calmest 5 s of the load | 6,552; 6,473; 6,088 | 6,599; 6,765; 6,274 |
| its flushes a second, likewise | 2,137; 2,078; 1,840 | 2,163; 2,191; 1,990 |
| syncs of one store's redo log in 40 s, by `strace`, at 20,000 writes a second on a busy Xeon | 140 | 149 |
| all its syncs, truncations and deletions then, in lines of that trace | 2,842 | 2,566 |

**The fixes ask no more of the disk, and the doubling did not repeat.** No executor waited for the stores in any of those six runs, so the earlier syncs of the redo log held no write up.
The slow runs are those in which the disk managed 500 to 1,200 flushes a second instead of 2,100, and both builds had such spells. Three pairs cannot exclude a loss of a few percent.

Index: speed, in the order of the work | a write's p99 seemed to double on one disk, but the other order and the counted work clear the fixes
