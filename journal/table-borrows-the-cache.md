# The table borrows Pebble's cache, and the collector keeps some room

## The problem

The first run of the peak with limits on all 40 million accounts and a REF on every payment was not carried. It took 137,500 writes a second with a p99 of 15.7 s, and the stores used 12.0 cores, against 5.7 for plain payments.

[The table](one-table.md) had five twelfths of a store's caches, and 20 million plain accounts filled 82% of that in a store of 3 GiB. Limits add 24 bytes to an account's 38.5. A model of the peak at a hundredth of its size then missed the table with **28% of its reads,** and a miss costs about thirty hits.
Meanwhile Pebble's cache had four twelfths, as it did when the accounts were in Pebble.

## The options

| option | verdict |
|---|---|
| Tell the operator to give such stores 1.6 times the memory, and give the demo that | It leaves a fifth of every store's memory to a cache that payments hardly use. |
| Move a fixed share from Pebble to the table | Values of over 1 KB never enter the table, so a store of those would lose for nothing. |
| Let only accounts make the table grow | Pages split by halving, so keys would then meet pages of unequal loads, and be evicted while the table had room. |
| **Let the table grow into the cache, whatever fills it** | Chosen. The table is resident only as far as it has grown, and the cache already changes its size for the memtables. |

Pebble keeps a quarter of its share, and 128 MiB at least, because [its filters must fit](bug-filters-outgrow-their-shards.md). So a store of under about 800 MiB is as before.

## What it gained

A store of 3 GiB now has room for 1,355 MiB of records, and not 907.

| reads that miss the table, in `TestReadsOfAccountsWithLimitsSeldomMissAtThePeak` | before | after |
|---|---|---|
| limits of 24 bytes | 28.3% | 0.07% |
| 28 bytes, as with the benchmark's vast ceilings | not run | 1.5% |

**Not measured:** a large store of small plain keys far beyond its memory. Its table is now half as large again, and Pebble has a quarter of the room for its index blocks.

## The collector at its limit

A profile at full size bore this out: with limits alone the stores took 9.8 cores, and three tenths of that went to reads that had missed the table.
With references alone they took 9.7, on a busy host, and nearly half of that was the garbage collector. We first suspected the index of references, but it allocates little. In a run at half size the live heap was 497 MB under a goal of 550. The write-back lists held 232 MB against a budget of 121, because a scrub's view kept the previous lists.

Go collects without rest once the live heap reaches its limit. So after each collection a store now sets the limit an eighth of its share above what is live, if that is more than the share.

| `BenchmarkTransfers`, one run each | collections before; after | µs a transfer | resident MiB |
|---|---|---|---|
| `store_memory` of 3 GiB | 24; 24 | 2.79; 2.67 | 1,327; 1,315 |
| 1 GiB | 71; 68 | 3.05; 3.07 | 745; 742 |
| 512 MiB | 1,461; 185 | 6.44; 4.39 | 366; 389 |

**That shows the fault and its cure only in the smallest store.** Real programs at half size, with references and limits, collected 13 and 11 times in 45 s, and used the same CPU. So it is inferred, and not shown, that the full size met the same limit.
Smaller write-back lists would keep the budget exactly, but bring more flushes and more bytes to the disk at all times.

## At full size

With both changes, the stores took 7.1 cores for limits and references, where they had taken 12.0. [The peak was still not carried](gates-at-full-size.md#limits-and-references), probably for want of disk.

Index: speed, in the order of the work | accounts with limits did not fit a store's table, and a full heap kept the collector running
