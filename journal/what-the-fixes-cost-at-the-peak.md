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

**The cause is not known.** We then ran three earlier commits in turn, twice, for 38 s each.

| commit | it adds | a write's p99 |
|---|---|---|
| `99bf7262` | the trail, rights, imports and format 10, and none of the fixes to the stores | 123; 263 |
| `019eca88` | the counted indexes of holds | 132; 119 |
| `f79cf3cf` | the earlier syncs of the redo log | 126; 1,463 |

A commit without those fixes also had the long tail, and each commit also had a short one. So these runs blame no change, and clear none.
All five bad runs stood second in a pair. The [disk's own stalls](stalls-of-the-virtual-disk.md) may come in step with the pairs, so the next trial should change the order, and use separate disks.

Index: speed, in the order of the work | a write's p99 doubled in three short runs on one disk, and a search for the cause was inconclusive
