# The index of statements writes each entry twice

The index cost a store 72 of the 539 bytes that it wrote for a write, and 0.7 of its 6.8 µs. The goal was 25 bytes, merges included, and no slower statement.
A write of the benchmark's mix makes 1.74 entries, so that is 14 bytes an entry. An entry must keep its 64-bit hash, because copies, digests and backups have it.
It therefore takes over 8 bytes wherever its account occurs once in a run, whatever the run's size. So an entry could be written only twice. [The old design](postings-archive.md#the-index) made a run of every append and merged eight at a time, which wrote it five times at the peak and seven at the average load.

## What was built

It is `25492c7e`, and has four parts.

- **Entries wait in memory until the store flushes.** Only a flush gives Pebble a manifest, so nothing was ever gained by writing them sooner. Each append is still a run, in the same pages as on the disk, so snapshots, walks and merges have one kind of run. Half a minute of the peak takes 29 MB. A run in memory has a bitmap of its accounts, since a statement may meet 120 of them.
- **A busy store merges once.** Runs of over a million entries wait until they add up to 134 million, and the result is merged no further. That takes 17 minutes at the peak, and such young runs are in the kernel's cache. Once the oldest is two hours old, the usual rule of 16 at a time applies.
- **Pages have columns of fixed width** in place of varints. An entry takes 7.4 bytes in a flush's run, against 11 in an append's, and the hours no longer cost a byte. A search reads only the column of accounts, unless its account is there.
- **A merge sorts slices, and has no heap.** It takes what all cursors have up to one bound, and deals that into buckets by hash. So merging 120 runs costs no more for an entry than merging eight. The bound includes the posting's number, so a busy account streams through.

Runs of older releases keep their varints, and the manifest says which are which. Release 1.3.0 [refuses the folder](accounts-leave-pebble.md#the-conversion) by the same batch that has the first new manifest.

## Options that were not built

These figures are by arithmetic.

| option | why not |
|---|---|
| A log of entries for crashes, and runs of 16 million from memory | The log is a third write, of 8 bytes. |
| Epochs of a million postings, merged 16 at a time, as in [the prototype](store-designs.md) | It took 25 bytes in six minutes, but needs a third merge later. Its ends of epochs must also be durable somewhere. |
| Never merge, and keep a second index from short hashes to runs | It writes 10 bytes an entry. But it keeps them too, against 4 to 6, and a copy would merge 6,000 runs. |
| Merge the final runs again, to 512 million | A statement would read 8 of them and not 20, but a write would cost 26 bytes. |
| Write in the background, whenever 2 million entries have gathered | The writer would wait half as long at a flush, but there would be twice as many runs to search. |
| Elias-Fano or Rice codes | They save about two bits of 59, and need a branch for each value. |

A branchless packer and a first, coarse pass of the sort were built (`4ff3cf1a`). The packer took the CPU for an entry from 103 and 98 ns to 92 and 93, and the coarse pass put 4 back. Both were taken out again.

## Measurements

    go test ./internal/store/statements -run Measure -v -entries 290000000
    go test ./internal/store/statements -run Measure -v -entries 220000000 -rate 2000 -accounts 81000000 -stores 8

A model ran these once each, side by side, on eight cores of a virtual Xeon whose other cores and disk were overloaded. The old code is `e21d3d58`. The disk is real and the time is virtual.
A tenth of the entries belong to five accounts. A statement is only the search of the index, for an ordinary account, at random moments in the second half of the run.

| one store | the peak, old | new | new, with a flush every 12 s and not 30 | the target's average, old | new |
|---|---|---|---|---|---|
| bytes written for an entry | 42.9 | **11.3** | 11.5 | 79.8 | **29.1** |
| and so for a write | 75 | **20** | 20 | 139 | **51** |
| bytes kept for an entry | 5.8 | 4.3 | 4.3 | 8.4 | 6.0 |
| CPU for an entry, ns | 557 | **186** | 188 | 1,268 | 783 |
| a statement from the kernel's cache, p50 and p90, µs | 239, 396 | 155, 255 | **321, 578** | 323, 477 | 117, 210 |
| from the disk, ms | 3.1, 8.2 | 0.7, 3.5 | 1.3, 5.0 | 0.7, 1.6 | 0.6, 1.3 |
| the longest seal, ms | 569 | 356 | 177 | 469 | 182 |

**The goal of 25 bytes is met at the peak, and missed at the average load,** where a flush has only 60,000 entries and each is written four times. That is 60 KB a second.
**A warm statement is 0.08 ms slower at the peak if the store flushes every 12 s,** as it may behind a small log. It then has 40 young runs to search.
The old code's long seals are waits for the busy disk. The new code's are mostly work, about 60 ns for each entry since the last, during which the store's writer waits.

**Over the target's 35 days,** one of 8 stores takes 6.25 billion entries. At the last column's rates it writes 180 GB where it wrote 500, and keeps 37 GB. It has 31 final runs and about 21 others, where the old rule gave 24 to 47 and about 21.
Those are by arithmetic and from a simulation of the policy. No index has held more than 290 million entries.

On real processes, `bench/store -phases peak -scale 0.2 -duration 100s` ran once, with 4 million accounts and 15,000 writes a second. A write took 530 bytes against 591, together with [the steady disk](steady-disk.md).
In the followers' profiles the index took 0.34 µs against 1.0. The whole process gained only 0.3 µs, of 10.1.

## Wrong guesses

- **"A walk costs what it did."** It sorted whole pages of every run, and only then skipped other partitions' accounts. The test against a model took twice as long as before under the race detector. Cursors now trim each page first.
- **The first test of the policy passed without the rule of two hours.** None of its loads made runs of a million entries slowly. It was the only one of 32 planted faults, here and in the two related changes, that survived.

## What is left

- A restart throws away a merge that is under way, which takes up to four minutes at its pace.
