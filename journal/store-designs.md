# Two designs for a cheaper store

## The problem

A write cost each site 11 µs of CPU and 622 bytes of disk in release 1.3.0. For ten stores at the peak that is an estimated 9.6 cores and 470 MB/s. Five rounds of tuning had not changed it, so we tried two new designs.

**The narrower one is built first:** accounts leave Pebble for sorted files, and Pebble stays the commit point. The other is a new engine. It was faster, but its prototype lost data in three ways.

## How these figures were measured

Each store had 20 million accounts and took 75,000 writes a second, and the leader's also took 300,000 reads. That is one store's share of the peak.
The release's stores ran as real processes for six minutes, with 3 GiB each, a log of 128 MiB and no TLS. The machine was a virtual EPYC, of which the runs had ten cores while the rest were busy.
Totals are the kernel's counts, and their parts come from CPU profiles. Each figure is from one run, unless it is a range or is called an estimate.
These runs came before [the store's benchmark](store-benchmark.md), whose load adds long holds and refunds.

## The profile

| a write at a follower | release 1.3.0, µs | bytes | the prototype, µs | bytes |
|---|---|---|---|---|
| Pebble's compactions and flushes | **4.98** | 172 | | |
| the MVCC buffer, the cache and the write-back table; or the one table | 1.74 | | 0.34 | |
| the redo log; or the journal | 0.47 | **244** | 0.19 | 156 |
| ids | 0.35 | 79 | 0.29 with the next | 69 |
| the index of statements | 0.72 | 72 | | 25 |
| postings | 0.07 | 54 | 0.12 | 53 |
| checkpoints | 0.07 | | 0.20 | 39 |
| sockets and decoding | 0.48 | | 0.11 | |
| the scrub, checksums, expiry and the logs' checks | 0.91 | | not built | |
| the collector, the scheduler, timers and what the profile missed | 1.25 | | 0.56 | |
| **in all** | **11.0** | **622** | **1.8** | **343** |

So Pebble rewriting accounts takes the most CPU, and the redo log writes the most bytes. [The earlier work on the write path](store-write-path.md) missed the first, because its runs of 12 to 24 s ended before the compactions began.
Half of Pebble's records were opening balances. Only an account that opens with money or a floor has one, so other users pay less.

A read cost 2.2 µs, taken as the leader's store less a follower's. A third of that was Pebble, for the one read in a hundred that missed the cache.
A return after about 4 million missed writes cost its source 56 core-seconds under load: 28 to walk Pebble, 12 for hashes, sketches and messages, and 16 to compare old ids.

## The new engine

- Every record that changes lives in one resident table, stamped with the index of its last write. A ring keeps older versions for reads.
- The store appends each entry to a journal as it arrived, and writes an image of one partition after another. Pebble holds only what does not fit in memory.
- Ids, postings and statements are sealed into files that depend only on the log, so they are identical at every site.
- A return, a rebuild and a repair are then one operation: fetch the missing files, and the records whose stamps lie in the gap.

The prototype is `bench/storeprototype` in commit `9c47caa7`, "Keep the prototype of a store with one table and one journal". Its README has the commands of these runs.
Its store is a real process with files, syncs, checksums and sockets. A driver stands in for the log and the gateways, and checked every answer against a model. The checks caught all six faults that were planted to test them.

| | release 1.3.0 | the prototype |
|---|---|---|
| CPU for a write, µs | 11.0 | 1.8 |
| bytes to disk for a write | 622 | 343 |
| CPU for a read, µs | 2.2 | 1.3 |
| a return under load, s | 58 to 60 | 18, with the restart |
| its source's core-seconds | 56 | about 2 |
| a restart until it answers, s | under 1, with a cold cache | **9 to 14** |

The comparison favours the prototype, which has no expiry, scrub, throttles, eras or backups. With those we would expect 2.5 µs. No run had five sites, or more than 85 million writes.
In saturated runs, a restart with 81 million accounts took **25 s**, and with four fifths of the accounts in Pebble a read cost **46 µs**.

### What a review found

A model reviewed the design against the release's code, and found 13 hazards. It reproduced the first three in the prototype, and the rest come from reading.

| hazard | the rule that it would need |
|---|---|
| Indexes repeat after a forced recovery. The table **ignored a write** at 101 to a record stamped 120. | The log always wins, and stamps compare only within one era and lineage. |
| A key that was spilled to Pebble, deleted and checkpointed **had its old value** after a restart. | A tombstone stays until Pebble has flushed the deletion. |
| One flipped bit in the journal looked like its end. Replay **kept 100 of 1,000 synced entries**, with no error. | Never cut below what was reported as synced, and keep a second way to that position. |
| Converted, restored and realigned records have no true stamp. | Compare earlier gaps by content. |
| Stamps do not show deletions, so a closed hold could come back and pay twice. | End every range of a copy with equal digests. |
| A wrong record outside the gap survives, and a stamp that is flipped upwards spreads. | Keep that digest, and treat a stamp from the future as damage. |
| If Pebble goes back after an image has dropped its records, accounts vanish. | The manifest names Pebble's last spill. |
| A dead neighbour stops the images, and the journal grows by an estimated 42 GB an hour. | Images go on without the neighbour. |
| The ring lasts an estimated 30 s, and a backup can need hours. | A long view pins files. |
| A copy that lost a dispute comes back from the journal. | Replay goes by incarnation. |
| Each image gives a flipped bit in memory a fresh checksum. | Make images from files, or give each record a checksum. |
| Terabytes of keys or holds do not fit the table. | They stay in Pebble. |
| Peers of format 8 need accounts in the order of their names, and the table has that of their hashes. | Walks keep their order. |

Each has a remedy, but together they put back much of what the design removes. They also replace the rules for crashes, copies and recovery, which have been tested the most.

## The narrower way

Accounts and opening balances move to sorted files below the write-back table: an image for each partition, a file of changes for each write-back, and rolling merges. The files' manifest is committed in Pebble's batch, with the position.
The MVCC buffer, the redo log, checkpoints, copies and digests keep their rules, so none of the 13 hazards arises.

Three followers of the real store ran side by side for six minutes, on a busy machine.

| follower | µs a write | in the last three minutes | bytes a write |
|---|---|---|---|
| unchanged | 10.2 | 11.1 | 604 |
| opening balances in a key range of their own | 9.7 | 10.5 | 601 |
| that, and accounts in sorted files | **5.2** | **4.8** | 593 |

The last one wrote, synced, checked and merged real files. But it refused reads and had no block index, manifest or restart, and none of the three ran a scrub. Its patch was an experiment, and is not in the history.
In another run, a follower that simply dropped accounts and opening balances took 4.1 µs and 452 bytes, beside an unchanged one with 11.2 and 595. That bounds the gain.

## Why the narrower way is first

It gives an estimated seven tenths of what the table and the journal would save in CPU. It keeps the restart short, converts a folder in place, and leaves the rules for crashes alone.
It saves almost no bytes. So the parts of the new engine that pay and need no new rules follow, one at a time: a smaller redo log, one table for reads, a cheaper index of statements, and saved sums of sealed hours.
If those miss the targets, more of the new engine is built, with the rule and the test of each hazard that it brings.

## Wrong guesses and rejected parts

- **A key range for opening balances** was expected to save about 4 µs, since dropping them altogether had (7.3 against 11.6). It saved 0.5, and we do not know why.
- **A saturated benchmark hid the cost of waking.** An early prototype took 2.8 µs a write when saturated, and 4.6 at the real pace, when each entry woke it.
- **Reads gained less than half** in the prototype. The rest is messages and waking threads, which no storage engine removes.
- **Identical files** would make each store sort its whole history again, which is 625 GB at the target, and would freeze every encoder. Copies by record must stay anyway, for peers of format 8.
- **Replaying the missed log** in place of a copy needs a log that grows with the absence, and is bound by the applier.
- **The log as the only archive** might save 50 bytes a write, but a store's recovery would depend on its neighbours' files. It was not built.
