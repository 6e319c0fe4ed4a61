# Payments no longer wait for a slow store, but still for a shared disk

[A later entry](steady-disk.md) reproduces such slow syncs, and paces the merges and deletions.

[Later runs](where-writes-wait.md) have the new store, and [windows](one-flow-control.md) have replaced the debt.

**The goal** is that with no fault no write waits 2 s, and all five sites keep their votes, in this run:

    bench/measure --accounts 40000000 --pipeline --day 0 --writes 150000 --reads 600000 --duration 120s

**It is not met in every run.** Two causes are fixed, and since then no write waited 2 s in five runs of six. What remains comes with slow syncs of the one disk that all sites share in this benchmark.

A model made every run here, on a virtual AMD EPYC with 32 cores, 128 GiB and one disk, whose host has other guests. Each table had a fresh machine, its runs alternated, and none is left out.
Latencies are at the gateways in nyc, den and lax, whose floors are 40, 42 and 68 ms. The *wait for the host* is how long the machine's CPUs waited for the host's, summed over a run.

## The problem

In release 1.3.0, 1.7 to 3.1% of the writes waited over 2 s. Meters in a smaller cluster showed two causes.

- **Debt slowed payments.** Once any voter's store is over 1 s behind, [gateways slow all writes but payments](bug-bulk-load-outruns-a-store.md). But a connection keeps its order, and 5% of this load are SETs, so the payments behind each SET waited too. With one follower's store stopped for 100 ms in every 110, a write's p99 was 1,477 and 1,927 ms. With gateways that ignored debt it was 23 and 26.
- **All stores flushed in the same second.** Each began at a random phase, and lost it at the first flush that the log asked of all together.

With no debt for lag and with staggered flushes, the slowest write of three full runs took 1.05 s.

## The two changes

**Each payment brings an allowance** (`9aaf46e8`) of 64 KiB for its connection's other writes. Debt slows only what exceeds that, which is a bulk load. A site that cannot keep up with payments loses its vote instead. None of the other options was built.

| option | why not |
|---|---|
| Ignore lag altogether. | A bulk load would again cost slower sites their votes. |
| Exempt a connection that has paid in the last few seconds. | A load that borrows a pooled connection would not be slowed, and the rule needs a clock. |
| Exempt a write that has a payment queued behind it. | A gateway reads only 8 to 512 commands ahead, and misses the payments beyond those. |
| Add a field that tells the leader's own debt from that of other sites. | It needs a new format, for little gain. |

`TestAConnectionThatPaysIsNotSlowedForAStore`, `TestCompactionDebtSlowsABulkLoadAndNoPayment` and `TestStrayPaymentsDoNotExemptABulkLoad` cover it.

**The allowance was first too small.** Each payment added 64 KiB, up to 4 MiB, so that a stray payment would not exempt a load of large values. But a connection that pays should never be slowed. Twelve mixes of payments and other writes ran beside a bulk load, while a follower's store ran for 6 ms in every 106.
Nine waited at most 0.2 s. One with a SET of 200 KB before each payment waited 2.03 s, and two with 1,000 OPENs waited 0.45 and 1.28 s. So each payment now renews the whole 4 MiB, which is also simpler. No mix then waited over 0.15 s, while the bulk load fell from 65,000 to as few as 6,000 writes a second, and the site kept its vote. Each is one run of 30 s. The load at the peak stays within either allowance.
The price is a weaker guard against bulk loads. One stray payment now lets 4 MiB pass, where it had let 128 KiB, and its test allows that. A load that pays once in every 4 MiB is never slowed, and can cost a slow site its vote.
A write that is already waiting when its connection's first payment comes still waits for its turn.

**Each store keeps its own phase** (`9fa39d2d`), and flushes at those moments whatever flushes came between. With three sites and the logs in memory, a write's p99 was 27, 43 and 27 ms, against 55, 62 and 48. `TestStoresThatHaveFlushedTogetherDoNotStayInStep` covers it.

## The allowance alone

The guess that the allowance alone would end the waits was wrong.

| run | writes over 2 s | a write's p99, ms | median at nyc, ms |
|---|---|---|---|
| release 1.3.0 | 10.59% | 3,181; 3,242; 4,608 | 177 |
| with the allowance | 2.02% | 2,931; 1,573; 2,055 | 113 |
| release 1.3.0 | 0.51% | 1,622; 1,411; 2,216 | 108 |
| with the allowance | 1.48% | 2,574; 1,800; 2,112 | 108 |
| release 1.3.0 | 0.10% | 1,812; 1,528; 1,800 | 68 |
| with the allowance | 93.3% | 35,357; 35,684; 42,926 | 24,904 |

The last run waited 2,295 s for the host, against 5 to 105 s in the others, and carried only 109,720 writes a second. In every run all balances were right, five sites voted at the end, and the leader handed over 15 to 35 s into the load.

## Both changes, with meters

These runs had both changes, and meters that were never part of a release. Every second run also had no debt for lag, to show whether that still matters. All balances were right, and five sites voted at the end.

| debt for lag | writes over 2 s | slowest write, s | a write's p99, ms | the logs' longest sync, s | seconds in debt | wait for the host, s |
|---|---|---|---|---|---|---|
| on | 0 | 1.37 | 861; 842; 1,042 | 0.3 | 9 | 66 |
| off | 0 | 0.57 | 422; 337; 390 | 0.4 | 0 | 3 |
| on | 0 | 1.72 | 1,241; 1,361; 1,323 | 0.4 | 8 | 3 |
| off | 0 | 0.78 | 456; 431; 505 | 0.6 | 0 | 7 |
| on | 3.11% | 3.81 | 3,342; 2,076; 2,560 | 0.9 or more | 13 | 17 |
| off | 1.81% | 3.06 | 1,503; 1,534; 2,714 | 0.9 or more | 0 | 78 |

- **Throughput fell far only while the logs' syncs were slow.** They usually took 7 to 30 ms at most. In bursts of up to 16 s, about 50 to 60 and 90 s into each run and sometimes at 22 s, they took 100 to 960 ms. The two runs that missed the goal had the slowest syncs.
- **Those bursts do not follow the flushes or the checkpoints.** Seconds in which four or five stores flushed passed without one.
- **Gateways hardly waited for debt.** The average shard waited under 0.5 s of a run for it, and up to 2 s each for its budget and its window. The leader waited at most 1 s for its stores.
- **Yet the run without debt for lag was the better of each pair.** The meters do not explain that, and three pairs can do it by chance once in eight times. One of those runs missed the goal too, so removing the rule would not be enough.
- **The lead moved two to four times in each run,** nearly always because the leader's copy had a hole, and back a few seconds later.

## Release 1.3.0 against both changes

The new code is `1e2b9a49`, which has no meters, and has all other changes up to then. No write waited 2 s in any run. All balances were right, and five sites voted at the end.

| run | slowest write, s | a write's p99, ms | a read's p99 at nyc, ms | moves of the lead | wait for the host, s |
|---|---|---|---|---|---|
| release 1.3.0 | 0.47 | 306; 273; 326 | 993 | 2 | 455 |
| new | 0.34 | 181; 188; 215 | 1,245 | 2 | 103 |
| release 1.3.0 | 0.25 | 146; 152; 175 | 1,003 | 0 | 3 |
| new | 0.16 | 88; 90; 116 | 62 | 0 | 4 |
| release 1.3.0 | 1.56 | 460; 600; 1,357 | 6,660 | 2 | 301 |
| new | 0.26 | 117; 117; 143 | 138 | 2 | 10 |

The new code had the lower p99 of writes in each pair. But the ranges overlap, and the host delayed two of the release's runs far more. The release met the goal here and missed it in every run of the first table, so the machine matters more than these changes do.
**The voting set changed twice in the first run of the new code.** The part of the output that was kept does not say whether a site or a witness lost its seat.

A script also sampled the disk's counters and the files' sizes every 3 s. Each cell covers the three runs.

| MB/s, for all ten stores or the whole disk | release 1.3.0 | new |
|---|---|---|
| new Pebble tables, in the busiest 3 s | 160 to 220 | 90 to 110 |
| blocks that the file system discarded, likewise | 1,630 to 2,060 | 600 to 740 |
| new files of the statement index, likewise | 160 to 180 | 120 to 220 |
| all writes to the disk, likewise | 810 to 840 | 670 to 940 |

So staggering has spread out the flushes, and the deletions that follow them. The disk's busiest seconds are no calmer, because **the statement index still grows in one burst** of about 10 s, from a usual 20 to 30 MB/s. All stores take the same number of postings, so they probably merge that index together.

## What is still open

No further fix was built, since no measurement named the cause of the slow syncs. The machine that had them had no sampling of its disk, and they may have come from its host. These are worth trying, in this order.

1. Stagger or pace the merges of the statement index.
2. Write less to the redo log, which takes 180 of the disk's 540 MB/s, or give each log a disk of its own.
3. Find why a store of the leader counts as a hole under load, which moves the lead twice.
4. Repeat the comparison without debt for lag, with more runs.
