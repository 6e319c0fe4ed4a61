# A leader that has just started, with 900 million random ids

## The question
Such a leader [carried 80,000 to 115,000 writes a second](ten-times-memory.md), and was warm after 550 s. With eight stores at ten times their memory, does it now carry the peak, or is it warm within five minutes? What does each change gain?

One machine answers this only for one store. Its disk gave 30,000 to 60,000 reads a second, and eight stores could need 200,000. One site on twelve machines is the smallest cluster that has the eight disks.

## The answer
**It carries the peak while its machine has its cores, with little to spare.** When the host took half of the log's six cores, writes fell up to 19 s behind. The limit is now the executor, and no longer the stores.
**Five minutes were not shown.** The ids of four stores were loaded after 240 s, and the run ended at 270 s.

## The cause
A cold leader asks a store about each new id, which makes 16,000 a second for each of eight. The store asks a filter for each run of its index, and reads a page of each run whose filter lets the id through.

| what we found | the limit |
|---|---|
| With half a byte for each id, the filters let through 1.5 reads for a new id. Each took 12 µs of CPU on a virtual disk | 0.03 reads with whole filters |
| A search waited for the disk once for each run, and once for each page if it wanted under four of that run. Two ids in five runs without filters waited 9.6 times | one wait |
| Filters could use only 55% of the index's memory, and a run of 2 million ids took nearly as many bytes as one of 16 million | |
| A page of ids for the log took eight reads in a row, which queued behind those of the payments | no wait, since the next blocks are known |

The disks could do the reads, but not one after another. No answer depends on any of the changes: a search still reads every page that a filter allows.

## On one machine
One store had 28 million ids and 384 MiB, and `log_memory` was too small for them. A loop dropped the files of ids from the kernel's cache five times a second. The load was 30,000 writes a second, on five cores and a disk that others used too. The builds alternated.

| a write's p99, ms | | | |
|---|---|---|---|
| before | 4,715 | 890 | 564 |
| the pages of all runs are read together | 55 | 131 | 250 |

For the filters we counted reads in a small archive that grew, with a budget of 3.2 MB. Each figure is the mean over 500,000 ids.

| bytes of budget for each id | 2.2 | 1.6 | 1.3 | 1.1 | 0.94 | 0.82 | 0.66 | 0.55 |
|---|---|---|---|---|---|---|---|---|
| reads for a new id, before | 0.08 | 0.25 | 0.54 | 1.01 | 1.37 | 1.87 | 0.59 | 1.12 |
| now | 0.05 | 0.11 | 0.24 | 0.41 | 0.67 | 1.03 | 0.42 | 0.72 |

The run at size had 0.9. The target's 36 GiB give 1.9, so its stores should read about an eighth as much for each id (extrapolated). Both rows fall after 0.82 because eight runs have merged into one.

## On twelve machines
A model ran one site with TLS on virtual AMD EPYC machines: a log on 6 cores, eight stores on 2, and three gateways on 6 with their clients. Memory and data were as [last time](ten-times-memory.md#the-setup), with 80 million accounts. There was no second site and no distance. The cluster took 31 core-hours.

    prefill plan -accounts 40000000 -payments 900000000
    holdout bench --prefix p1: --accounts 13333333 --pipeline --day 0 --writes 50000 --reads 200000   # at each gateway

The log was killed and started once in each run. Where the stores had just started too, the load began 10 to 65 s after that, since it first reads its accounts. Each build includes those above it. All balances were right in every run.

| build | seconds with all three loads | thousand writes a second, of 150 | the worst second's p99, s | cores that the log's host took |
|---|---|---|---|---|
| two workers for fetches, as last time | 59 | 70 | 45 | up to 0.6 |
| eight workers | 66 | 113 | 22 | up to 0.5, and 3 at the end |
| all runs are read together | 50 | 146 | 1.9 | 0.2 to 0.9 |
| the larger filters | 43 | 142 | 6.3 | 2.5 to 3.1 |
| a scan reads ahead | 152 | 133 | 19 | under 0.8, and 2.6 for the last 50 s |
| the same | 124 | 148 | 9.2 | 1.2 to 1.6 |
| the same | 256 | 143 | 15 | 0.6 to 3.4 |
| the same, with ids that rise with time | 109 | 118 | 26 | 2.1 to 3.1 |
| random ids, and pages of ids four times as large, which we did not keep | 133 | 128 | 25 | 0.7 to 2.7 |
| the same, with rising ids and those larger pages | 139 | 149 | 12 | 1.0 to 2.7 |

**The host's share varied more than the last three builds differ,** so these runs show the gain of the workers and of the overlapped reads, and not that of the filters or of reading ahead. There is no run of a warm leader beside them.
In the calm part of the fifth run, the backlog of the restart was gone after 20 s, and the p99 then stayed between 0.5 and 1.3 s.

- **The executor** ran for 60 to 90% of the time, most of it for batches that run in parts. Its profile is as flat as [a warm leader's](leaders-path.md#what-stands-in-the-way).
- **The accounts** took 30 to 100 s to load. The leader is worst off then, with up to 300,000 fetches a second.
- **Random ids** loaded at about 5 million a second, against 1.9 last time, when pages were an eighth as large. The log's lock was held for 40% of the time, so its limit is about 12 million. The target's would still take over an hour.
- **Rising ids** were proved new as soon as a store's accounts were loaded. After 60 s the leader fetched a quarter as much as with random ids, and after 110 s a twentieth. A temporary patch gave the load such ids.

## Other options

| option | why not |
|---|---|
| Pages of 2,048 blocks | Five stores' ids were loaded after 180 s, but payments fell behind steadily meanwhile. One run |
| Filters borrow from Pebble's cache | By arithmetic it saves nine reads in ten. But malloc does not reliably give evicted blocks back, so a store could pass its budget. Not built |
| Ribbon filters | They would halve the reads again. We estimate five times the CPU to make one, and each start makes them all. Not built |
| The log tells a store which blocks it has loaded, so that the store skips those runs | A mistake there would pay twice. Not built |

**What failed.** The first division of the memory let one very large filter grow to its best size. It was then shrunk and made again after every few spills, which read up to 4,500 bytes for each id stored. With some slack that is at most 220, against 450 before.

Index: speed, in the order of the work | why a cold leader fell behind, and what workers, overlapped reads and larger filters each gained
