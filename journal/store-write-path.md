# What a write costs a store

[Lists](one-table.md) have since replaced the write-back table.

[A later profile](store-designs.md), of six minutes, found that compactions are the largest cost. The runs here were too short to show that.

## The problem

[With postings](speed-with-postings.md), ten stores took 8.5 cores at the peak and wrote 350 MB/s. Saturated, each site spent about 6.5 µs and 470 bytes on a write.
The cluster's goals leave a copy about 1.5 µs.

## The roofline

A transfer is five records at a store: two accounts, an id, and two entries of the statements' index, and a share of a block of postings. Together they have about 250 bytes.

| work | estimate, ns |
|---|---|
| three SipHashes | 70 |
| five cache misses, in batches: two in the cache of records, two in the write-back table and one in the table of ids | 150 |
| 250 bytes from a socket, and 150 to the disk | 200 |
| **in all** | **420** |

## The first profile

One site of two stores took 100,000 writes a second on 4 million accounts, on four cores that all its processes and the load shared. That machine makes everything dearer, so trust the shares.

| µs for a write | before (`cca40dbf`) | with the write-back table (`7ce98f55`) |
|---|---|---|
| sorting, and Pebble's memtable or the table | 2.6 | 1.1 |
| flushes | 0.8 | 0.6 |
| compactions | 1.9 | none fell into the 24 s |
| all the rest | 5.4 | 7.1 |
| **in all** | **10.7** | **8.8** |

We do not know why the rest rose.
Half was Pebble. Its skiplist keeps every version and misses the cache several times for each. Its nodes are also large, so it flushed often, and every twelfth flush rewrites all accounts.

## Options for the accounts

| option | why not, or why |
|---|---|
| A table in memory with a journal and snapshots, instead of Pebble | A prototype took 0.39 µs. But all accounts must fit in memory, and copies, repair, salvage, checkpoints and backups all rely on their order in Pebble. Not built. |
| Write back from the cache of records | The cache has only the newest version, and a flush needs all records as of one position. Not built. |
| Build tables ourselves and have Pebble ingest them | An ingested table is durable before the batches in front of it, which breaks the rule that a crash leaves one position. It would save only Pebble's iterator, about 40% of a flush. Not built. |
| **A hash table in front of Pebble, written back as one sorted batch** | Pebble takes a large batch in place of a memtable, and only checks its order. Nothing changes on disk. |

The table overwrites in place, although views must not change. That is safe because a view has the newer writes in its segments, and looks there first. Only for a view that is older than the whole buffer does the table keep an old record.
The archives are now synced for every 16 MiB of segments and at each flush, instead of four times a second.

## Our wrong guess: it was the collector

We expected a flat profile after that. Saturated, the store took 12.9 µs for a transfer. The buffer, the table and the batch together had reached the heap's limit.
The collector ran without pause, and the runtime gave pages back to the kernel that the next segment had to fault in again. The table had made this worse, since we had given it no share of the heap.

    go test ./internal/store/db -run NONE -bench Transfers -benchtime 1x [-memory 1024 | -transfers 8000000]

This decodes and applies transfers on 5 million accounts, without a redo log. It is too short for a compaction. Each figure is one run on four shared cores.

| change | store_memory | µs for a transfer | transfers a second | bytes to disk |
|---|---|---|---|---|
| the table; one hash for each key (`a2619509`) | 1 GiB | 12.9 | 234,000 | 205 |
| a share of the heap for the table, and memory that is used again (`9269a498`) | 1 GiB | 4.3 | 643,000 | 209 |
| prefetching ids; varints eight bytes at a time | 3 GiB | 2.9 | 904,000 | 199 |
| a table of 256 MiB instead of 128 (`cd3a3fc6`) | 3 GiB | 2.8 | 864,000 | 186 |

We did not measure the two parts of the second row alone. The third row also has more memory, so it says little of its own changes. Merging the index took 0.26 µs a transfer with and without the new varints, in runs of different lengths, so **we could show no gain from those**.
The larger table took a flush from 0.58 to 0.35 µs, but the total moved by less than the noise.

**Pebble's cache.** Half of the table's share came from there. Pebble also reserves the full size of each memtable there, even of an empty one, and a large batch begins two more.
A store with more accounts than its cache of records collapsed under reads, each of which loaded the tables' filters again. Blocks now keep two thirds of that cache, also during a flush. 
We have not shown that this ends the collapse. One store of 1 GiB with 10 million accounts, under the whole peak on four cores, still did not finish its run within 100 s.

## The redo log

The pause that this section chose has since [been removed](bug-paused-redo-log-loses-more.md).

The redo log was about half of all that a store wrote, and took 0.3 µs. It helps only once every log is lost, or when no peer can repair a store.

| option | why not, or why |
|---|---|
| Leave out the records that the archives have too | A replay would need the archives' ends past their manifests, which opening cuts off. Not built. |
| Keep no redo log and no checkpoints while three sites vote | If all their logs were lost at once, crashed stores would share no position, and `holdout recover` would refuse. |
| **Pause the redo log then, and flush at positions that the site's stores share** | Those are the first entries of each 30 s of the log's time, so no message is needed. A checkpoint is only hard links. |

The promise for the last voter stays as it was, because a site resumes its redo log when two voters are left. It also does so after 2 s without entries.
What has changed is the loss of three or more logs within seconds, together with a crash of the stores: they then go back by up to 30 s instead of 3.
A checkpoint is missed if another flush follows the shared one within half a second, as under a fast bulk load. The site then keeps an older one.

## The whole cluster

    bench/measure --accounts 2000000 --pipeline --day 0 --writes 150000 --reads 600000 --warmup 1s --duration 12s --then --writes 1100000 --reads 100 --duration 4s

These are three alternating runs on 32 cores, with every audit passed. The later commit also has changes to the logs, the gateways and the timers. The host was busy in four of the six runs.

| run by run | `cca40dbf` | `9c8808d7` |
|---|---|---|
| seconds that the CPUs waited for their host | 347; 30; 177 | 115; 313; 18 |
| the peak: the ten stores' cores, with reads | 9.5; 6.9; 7.1 | 4.7; 5.2; 4.8 |
| what they wrote, MB/s | 315; 315; 311 | 133; 141; 134 |
| a write's p99 over the floor, ms | 1,270; 36; 97 | 50; 67; 20 |
| saturated: thousand writes a second | 215; 330; 286 | 406; 263; 415 |
| the stores' cores | 9.7; 9.8; 9.2 | 6.8; 6.2; 6.6 |
| what they wrote, MB/s | 424; 621; 546 | 318; 259; 322 |

In the two calm runs, a saturated site spent 5.9 µs and 376 bytes on a write before, and 3.2 µs and 155 bytes after. No store used a whole core then, so the stores no longer limit the rate. The runs are too short for a steady rate of compactions.

## What is left

At 2.8 µs a saturated store is 6.7 times its roofline, and misses the goal of 1.5. Compactions and the network come on top. The profile is flat:

| | µs for a transfer |
|---|---|
| decoding the frame | 0.19 |
| the cache of records | 0.31 |
| hashing, and the MVCC buffer | 0.30 |
| dividing a segment, and the table | 0.49 |
| sorting and the batch | 0.15 |
| Pebble's flush | 0.35 |
| the archive of ids | 0.27 |
| postings, their index and its merges | 0.43 |
| the collector | 0.19 |

Each record is still copied four or five times, and handled as an effect by itself. The next steps would be to keep accounts in one table for both reading and writing back, and to feed a store its index entries as one array.
The writer's goroutine takes 1.0 µs a transfer, which limits one store to under a million a second.

**The stores do not check that each posting's balance is the one before plus its amount.** An account's store gets the new record and the posting's number, but not the amount. The stripe's store has the amount, but not the earlier balance.
So the check needs a wider feed, or a table of a million accounts that sees only those which recur within a stripe. `holdout audit` makes the full check.

Index: speed, in the order of the work | a hash table instead of Pebble's memtable, a collector that never rested, and a redo log only for the last two sites
