# Slowing bulk writers by compaction debt

[Windows of bytes](one-flow-control.md) have since replaced the budgets.

## The problem

One client loaded keys of 1,000 bytes into a store that compacts on one core. From 5 GB on, another client's payments waited 9 to 22 s, and some ended as UNKNOWN.
The store's writer stood in Pebble's wait for level 0, which stops all writes at 48 sorted runs until a large compaction has ended.

The gateway's budgets go by the delay of light work. Compaction debt causes no delay until it causes a complete stop, so they saw it too late.

## Options

| option | why not, or why |
|---|---|
| Let runs pile up without a limit | Reads that miss the cache get slower without bound, and so does the later compaction. |
| Pace the store alone | The log has one order, so payments would wait behind the bulk writes that the store has yet to apply, by up to the 750 ms that it may lag. We kept this as a last resort. |
| One LSM tree for each partition, or values apart from keys | Either would raise the rate that a store sustains, but some load always exceeds it. Both change what is on disk. Not built. |
| Lower the budget of ordinary writes | Pipelined payments use that budget too. |
| **Report the debt, and give all other writes a budget that follows it** | Payments never touch that budget. |

A store reports its runs beyond 18, and the leader passes the highest figure of the voting sites to the gateways. Their limit halves with every three runs.
This is a proportional controller. It needs no knowledge of the number of gateways, or of the disk: twice as many writers just settle three runs higher.
[The page on overload](../docs/overload.md#bulk-loads) has the present rules.

## The roofline

A store can take no more than it compacts, divided by the number of times that each byte is written. In the run that showed the problem, the store wrote 5.3 to 8.8 bytes for each byte from 6 GB on, while the load ran at 18 to 31 MB/s.
That is 130 to 170 MB/s from one compaction, which is bound by its core and is about a sixth of a disk of 1 GB/s. So no controller can sustain more than 20 to 30 MB/s on such a store, and the 18 to 27 below are about at that limit.
The limit itself would rise only with more cores for compaction, or with one of the layouts in the table. For a payment, the roofline is its wait without the load, which is 2 to 3 ms.

## Results

We used one site with `store_memory = "256MiB"` and `GOMAXPROCS=3`, so that the stall comes at 1 GB instead of 5. Three pipelines loaded keys from one host, and another host paid twenty times a second.
Each column is ten seconds of one run, on four shared cores. `bench/bulkload` makes a similar load.

| | 1 | 2 | 3 | 4 | 5 | 6 | 7 to 10 |
|---|---|---|---|---|---|---|---|
| before (`cca40dbf`): the worst payment, ms | 20 | **1,830** | **885** | 16 | **1,428** | 60 | not run |
| the load, MB/s | 48 | 55 | 28 | 36 | 36 | 32 | |
| after (`9269a498`): the worst payment, ms | 13 | 13 | 15 | 16 | 9 | 11 | 12 to 38 |
| the load, MB/s | 47 | 34 | 27 | 26 | 25 | 25 | 18 to 25 |

`GOMAXPROCS=3 bench/onesite bench/bulkload 100s` loaded 3.3 GB into a store of 1 GiB, from the same host as the payments. The worst payment took 184 ms, and the worst read **401**.
We did not go on to the 5 GB at which such a store used to stall.

**The load pays for this.** It had loaded 22% less after a minute. We think that is because a compaction of 48 runs rewrites the level below less often than one of 24, but did not measure it.

## What is left

- Before format 7, and for a load of payments alone, only the store's own pacing acts. We tested that in virtual time, and not on real processes.
- Small writes from clients that do not pipeline are exempt, however many those are.
- The debt is in no metric yet.

Index: speed, in the order of the work | payments beside a bulk load: slowing its writers long before Pebble stops
