# Rebuilding a site

An emptied site must fill itself at 70% or more of what its links allow, while writes go on, with a bounded log, and without hurting clients.
At 3 TB that takes hours, and the log holds minutes.

## Before and after
[The first design](store.md#copies) (last in `17b279a`) took each partition from the one nearest peer, and alternated 15 s of copying with the log. It used one link
of four. The nearest peer is often the leader's site, whose link also carries the log. And the log had to hold a whole partition's transfer.

Now a rebuild is [a move](moving-partitions.md) of everything: the store starts at a peer's position, follows the log like any other, and is filled in behind it.
Each peer gets two streams, and each site four. A stream takes the next partition when it is free, so nobody needs to know a link's speed.
Once a fast source has nothing left, it takes a slow one's partition, if it can fetch all of it in half the time that the rest would take.

    FILL="--accounts 60000000 --writes 50000 --reads 0 --duration 5m" MBIT=40 DATA_DIR=DIR bench/rebuild --writes 10000 --reads 20000

The whole demo and its load on one virtual machine with 8 cores (AMD EPYC), files in the kernel's cache, one run each. The site has 60 million accounts and at first
13 million ids, which grew from run to run; the old code's copy was restored from a backup. `log_size` is 32 MiB, which is about 30 s of these writes. Times are from
the start of the empty processes until both stores serve. The floor at lax is 68 ms, and p99 with nothing going on is 84.

| | links to ash, chi (the leader), dal, sjc; Mbit/s | MB | s | MB/s | of the links | its log, MiB | p99 of writes at lax, ms |
|---|---|---|---|---|---|---|---|
| before | 40 40 40 40 | 2,348 | 457 | 5.1 | 26% | 49 | 129 |
| after | 40 40 40 40 | 2,048 | 117 | 17.6 | **88%** | 37 | 82 |
| after | 80 80 8 80 | 2,119 | 74 | 28.8 | **93%** | 35 | 90 |
| after | 80 14 80 80 | 2,437 | 83 | 29.2 | **92%** | 35 | 85 |
| after | no limit | 2,481 | 20 | 127 | | 27 | **130** |

The share counts the copy alone; the log takes about 10 Mbit/s of the leader's link too. The total that a store estimated after 10 s was within 0.2% of the truth.

With no limit the aim of the floor plus 50 ms is **missed by 12 to 14 ms**. There the copy takes whatever is left of the eight cores, which all five sites share.
We have not measured a rebuild on separate machines, nor one that waits for disks.

## The leader's site
Its stores are sources too, as leaving them out would give away a quarter of the links, and at two sites there are no others. But a store that has answered a read in the last second
sends no faster than the rate for moves, and rests after each millisecond of work.

**The first version never finished when the leader's link was thin** (the fourth row). The log got only its fair share beside the copy's streams, the site fell
off the leader's log, and the rebuild began again every minute. We had foreseen that, and had the store stop reading when a piece showed it to be a second behind.
That failed twice over. The pieces had waited in the same buffers as the log, and so showed no lag; and a stream that is not read goes on filling those buffers. Now the lag
is judged by a fresh offer, asked for every 3 s, and the store hangs up until it has caught up (`d2fb4d3`).

## Stores of another history
A store that is ahead of its log, on a history that was given up, used to be noticed only when the log reached its index. [A forced recovery](forced-recovery.md) now begins a new era, and the store
compares its position with what that era keeps before it answers anybody ([era.go](../internal/store/era.go)). Its position is not all that it has: pieces from
peers may be from further on. So a store that enters a new era also drops every partition that is not yet exact.

## What is weak
- A store that is rebuilding serves nothing until it has everything.
- If it falls off its log, as by being down for longer than `log_size` covers, it begins again.
- No site can be rebuilt over a link to the leader that is slower than the writes.
- A rebuild from other sites has no setting to slow it down.
- Nothing larger than 2.5 GB was rebuilt. That hours work as minutes do rests on the design, and on runs that took up to four times what the log covers.

Index: running it, and changing it | filling an empty site from all its peers, before and after
