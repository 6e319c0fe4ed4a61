# Keeping postings in the stores

The index has since changed: [it writes each entry twice](index-of-statements.md).

## The problem

[The layout of an entry](entry-layout.md) puts postings into the log in blocks, and decides that history is divided by time and its index by account. The stores have to keep both for 35 days:
25 billion postings on 8 stores of 64 GB at the target. Postings must survive everything that a balance survives. A reader of the feed wants them in order, and a statement wants 50 of them from anywhere in those days.

The store had two kinds of data, records in Pebble and settled ids. Each had its own code for copying, repairing, scrubbing, backing up and rewinding. A third and a fourth set of those was the main risk.

## Postings travel as effects

The log turns each block into ordinary effects before it feeds an entry to its stores: one record for the block, and one for each account of each posting.
The buffer, the redo log, transfers, digests and backups then carry them unchanged. Each archive only implements `dataset.Archive`.

The alternative was a field of blocks in `wire.Applied`, with the index entries of an entry batched by partition. We did not build it. At 500 commands in an entry a batch would have had only four entries, and at the average load one.
A digest also needs one form of each record, whether that is still in memory or already in a merged run, and only a single entry has that.

The price is in transfers and backups, where an index entry takes about 21 bytes instead of the 4.6 that it has in a run. That adds about 31 bytes to the 63 of a posting. Sending whole runs would remove it.

## Which postings are kept

Every site must give the same answer for the oldest posting, although each deletes its files when it likes.

| option | why not, or why |
|---|---|
| The leader puts the oldest number into each entry | It needs a map from uptime to numbers over 35 days, which every new leader would have to load. |
| **Each record carries the uptime at which it lapses** | A reader compares that with the horizon of its position, as it does for ids. The oldest posting is found by the same search as a time. |

A block lapses two seconds after its entry's uptime, since an id lapses at the next whole second and LOOKUP follows the id to its block. An index entry lapses at the next whole hour, so that the time shares a byte with a flag.
A statement therefore meets entries whose blocks are gone. It then asks once for the oldest posting and stops there, since a busy account can have millions of such entries.

**A gap that we found while designing TRIMMED.** A range may start from a bare time. If that is before the oldest kept posting, the answer depends on the time of the last posting that was dropped, which no store had any more.
Refusing all such ranges would have made "since yesterday" fail on a quiet cluster. So each block's header now has the time of the posting before it, for one byte.

## The blocks

A stripe is written to one file from start to end, in pages of 4 KiB with checksums. The file's random name is its salt, and only the manifest in Pebble lists it, so another database's file is refused.
Every site cuts the same blocks, so the numbers alone show whether a block is there already. A copy from a peer, which overlaps what the log supplies, thus leaves no duplicates.
One mark for each 8 KiB finds a posting with one read. The marks are in the file's footer, and are loaded when the file is first read.

**The size of a stripe.** `go test ./internal/store/postings -run NONE -bench History -benchtime 1x -postings 30000000`, once each, on four shared cores:

| postings in a stripe | 65,536 | **1,048,576** | 4,194,304 |
|---|---|---|---|
| CPU for a posting in both archives, ns | 869 | 798 | 817 |
| a cold page of a statement, p50 and p99, ms | 1.7, 7.0 | 1.2, 2.8 | 1.7, 5.1 |
| the feed from a cold disk, million postings a second | 10.3 | 5.8 | 8.8 |
| the manifest, bytes | 10,540 | 731 | 570 |
| opening, ms | 59 | 4.4 | 4.6 |
| files in one of 8 stores at the target, by arithmetic | 48,000 | 3,000 | 1,500, since a file ends at 128 MiB |
| its manifest then, which is written several times a second | 1.1 MB | 70 KB | 35 KB |

The speeds differ by no more than the machine's noise. We first chose 65,536, to spread the stream evenly, but the number of files decides: each is open, is listed in every manifest, and is linked into every checkpoint.
A larger stripe gains little more, and leaves the stores of a small cluster less even. The partitions are dealt in bit-reversed order, since a store has a range of them, and would otherwise take 32 stripes in a row.

**A quiet cluster wasted a page for each payment.** A synced page is never written again, because [a torn write could harm it](bug-torn-block.md), and the store seals several times a second.
At the peak the padding is under 1%. At one payment a second it was 4 KiB each, or 12 GB in 35 days. A file that is a fifth padding is now written again once it has ended. The archive of ids still has this waste.

## The index

| option | why not, or why |
|---|---|
| Records in Pebble | Not built. It needed no new code for copies, but six billion random inserts a store would add to the compaction debt that already stops writes, and each entry would need a deletion. |
| As the ids: a log of entries, and sorted runs that are derived from it | Not built. It keeps each entry twice, about 33 bytes a posting by arithmetic, against a budget of 17. |
| **Sorted runs alone** | Each append is a run, so there is no table in memory and nothing to replay. It takes 8.6 bytes a posting at 38 postings an account. |

Small runs share a file and are merged by the append itself, so a seal costs one sync. Large ones are merged in the background, up to 268 million entries. The first entry of each page stays in memory, which is a 256th of the index.
The two archives and that of the ids share their checksummed files in `store/pagefile`. They do not share runs: an id's entry is one word that is found by interpolation, and a statement's is a variable-length delta in a range.

An entry has the 64-bit hash of its account. Among 650 million accounts two share one with a chance of 1%, so a statement checks each posting's names, and asks for more if some were another's.
With 48 bits there would be 750 such pairs, and the partner of the hot account would have had to read past a sixth of all history.

Sorting new entries by two counting passes, instead of by comparisons alone, took the CPU for a posting from 967 ns to 758 (6 million postings, one run each).

**A bug that a transfer would have had.** The source sent its archive first and its buffered records last, which is right for ids, since a record that leaves the buffer goes to the archive's end.
The index is walked by account, so an entry that left the buffer during the walk could land behind the cursor and never be sent. We found this by reading. The first two versions of its test passed without the fix:
one moved too few entries to need a second view, and in the other a crash made the log supply them again. A sorted dataset now sends its buffer first.

## Reading

A statement needs the account's store and then the stripes' stores, and a time needs all stores. If the gateway took those steps, each would cost a round trip across the network, against a goal of 15 ms over one.
Stores do not know the routes and cannot ask each other, so the leader takes the steps. Only the last step of the feed goes from a store straight to the gateway, which keeps the bulk out of the leader.

## At the peak

`SECONDS_EACH=15 ACCOUNTS=200000 PHASES="alone alone readers statements cold" bench/history/run` at 377f187, three runs on 32 cores of an AMD EPYC that all five sites and the clients shared.
A third of the payments went to one account. The runs alternated with a build whose logs dropped the blocks instead of feeding them. The host took 228 s of CPU from the first run, against 20 and 32 from the others.

| | run 1 | run 2 | run 3 | goal |
|---|---|---|---|---|
| disk for a payment: its id, its postings and their index, bytes | 81 + 60 + 9 | the same | the same | 170 |
| CPU for a write at a follower's stores, without postings, µs | 4.9 | 4.7 | 4.6 | |
| and with them | 6.5 | 5.7 | 5.9 | |
| a write's p99 over the floor, at the worst entry point, without postings, ms | 21 | 21 | 22 | |
| and with them | 35 | 22 | 21 | |
| and beside three readers that are far behind | **303** | **32** | **30** | 2 more |
| each of those readers, thousand postings a second | **145 to 183** | **367 to 395** | **294 to 363** | 750 |
| cold: the p99 of BALANCE, ms | 43 | 37 | 38 | |
| of an ordinary statement of 50 | 57 | **57** | 46 | 15 more |
| of the hot account's newest | 49 | 45 | 39 | 15 more |
| of the hot account's, before a time | **71** | **68** | **58** | 15 more |

The archives account for 0.8 µs of the 1.1 to 1.6 that postings add at the stores, if their benchmark above holds here.

**The readers missed their goal,** at the same rate from every entry point, so the round trip was not the cause. One reader on an idle cluster took 1.06 million a second (one run, at a later commit).
We first blamed the gateway for rendering each reply only after the reader had parsed the last. But under load it also charged the pages to [budgets](feed.md) that were meant for other work. Both have changed since, and [the readers are now about 1.7 times as fast](speed-with-postings.md#readers-and-statements), which still misses.

**A statement of the hot account before a time missed it too,** and its median was 11 to 16 ms above that of BALANCE. The search walked all of the account's entries in the buffer, about 100,000, none of which could be old enough.
It now passes over the segments of the buffer that are newer than its bound. That took [about 20 ms off its p99](speed-with-postings.md#readers-and-statements). Such a statement also takes four steps, where the newest page takes two.

**One phase had a stall.** In the phase of statements from the kernel's cache, the writes' p99 was 90 to 163 ms over the floor in all three runs. In the next phase, with the same statements from a cold disk, it was 22 to 37.
So the statements are an unlikely cause, and we left that phase's figures out above: there BALANCE had a p99 of 46 to 82 ms, and an ordinary statement 9 to 31 more.
One stall of a quarter of a second would explain it. Every log began a larger filter of ids at 7.3 million, which fell into that phase, and making its 128 MiB of pages takes 215 to 365 ms. They are now made a few at a time.

## The roofline

These figures are computed from the measurements above. At 798 ns a posting, one core can archive 1.25 million a second, so the peak's 170,000 take a seventh of a core at each site.
Postings and their index take 69 bytes a payment, which is 10 MB/s at the peak, before the index is merged.
A store read 5.8 million postings a second from a cold disk. In the two calm runs, the three readers together took about a fifth of that, so their limit is [at the gateway and the client](feed.md#the-roofline).

## Forks

[The layout](entry-layout.md#what-a-recovery-does-to-cursors) proposed a record for each recovery or restore, with a number and a time. The time cannot be trusted, since the lost history's clocks may have been ahead.
Without it, two numbers in each entry's header are enough: the lowest and the highest that followed a fork. A forward read from a bound at or above the lowest gets FORKED unless the bound is a real posting's cursor.

That also refuses some bounds that a client has made up, but only after a fork. Three kinds are let through: a bare time, a time of zero, and a cursor plus one from after the last fork, which older Redis clients use to page.
If the clocks were once ahead, the postings' time stands still, and new postings would get the very cursors of lost ones. The first after a fork then steps ahead.
That step was one millisecond, until an independent test restored one backup twice and got the same cursors for different postings. It is now up to ten seconds, by the time of day, so two such forks coincide once in 10,000.

**A bug: a recovery from a site that had missed `finish-upgrade` recorded no fork,** and did not pause expiry. A new leader noticed a recovery by comparing its era with that of the last entry, and an entry of format 6 has none.
We had seen the case and taken it for too rare to matter. An independent test of the ledger produced it on real processes: a reader with a lost cursor was given the new postings from number 1.
Now any cluster that has been recovered before it reaches format 7 begins its postings with a fork, which is safe in whatever order it learns of the upgrade. Expiry is paused if format 7 is active for the era's first entry.

**Stores with the same writes can still differ in postings,** since an expiry is no client's write. A recovery or a leaderless backup used to join such stores where they stood.
Both now go back to one position if they can. If they cannot, the postings in between are missing from some partitions, `holdout recover` says so, and a reader of the feed gets FORKED at the gap. That missed [the postings which survived](bug-recovery-miscounts-expiries.md).

## What is not done

- No store has held more than 30 million postings. The figures for the target are arithmetic.
- A returning site and a backup still get every record, and not only the files after their position. A full stripe has the same blocks at every site, so its digest can be compared, but its padding and salt differ.
- A copy that is interrupted sends the index entries of its current account again. For an account with a sixth of all entries that is tens of gigabytes at the target.
- The steps of a query are not hedged, so a statement waits for a paused store until the routes pass it over.
- A damaged page of the index is mended from a peer like any other data. It could be made again from the blocks, but those lie at other stores.

Index: on disk | how stores keep postings and the index of statements, and how they are read
