# The scrub: the tail that it did not cause, and its speed

The sums that are remembered here have been replaced by [saved ones](saved-sums.md), and the pace has changed.

## The tail at the peak

A write's p99 at the peak had risen from about 25 ms over the floor to 130, and [the first scrub was the best suspect](speed-with-postings.md#the-tail-at-the-peak). The checksum scan also begins a minute after the start.
We ran the same load for 90 s, once, with a build in which both began only on request, at their usual pace.

| second of the load | running | p99 of writes in each second, ms |
|---|---|---|
| 1 to 18 | neither | 86 to 116 |
| **19 and 20** | **neither** | **291 and 186** |
| 21 to 30 | neither | 100 to 126 |
| 31 to 45 | the checksum scan | 96 to 139 |
| 46 to 55 | neither | 89 to 124 |
| 56 to 93 | the scrub | 88 to 130 |

**The spike came at its usual time without either, and the scrub did not show at all.** The three earlier runs without a scrub and without the tail were probably luck.
Something else happens after about 2.7 million payments, and delays reads too. The first spill of the stores' table of ids and their first large compaction both fall there. We did not test those.

**A wrong guess, and a fix all the same.** A view kept every segment of the MVCC buffer in memory for as long as a scrub or a copy used it, while the buffer filled again. A full buffer is half of the heap's limit, so that can leave the collector no room.
We expected this to be the cause. But these stores had 3 GiB, and their buffers were far from full. A long view now copies the versions of its own partitions, and lets go of the rest.
The run above had that change. Its gain on smaller stores is by reasoning only.

## Its speed

An ordered scrub read 35 to 65 MB/s, because it used one core for a quarter of the time. It now uses up to four without resting.
With two cores a store, it compared 684 MiB of payments in 2.0 to 2.3 s (`bench/regrow`, three passes), which is 310 to 360 MB/s and 6 to 7 million records a second. Three other passes took 2.7 to 3.2 s.

That is still far below a fast disk. These records average 50 bytes, and each costs about 290 ns. Half of that is Pebble's merging iterator, and a seventh is hashing. At the target, a pass would take 45 core-minutes a store, or 15 hours in the background.

**The roofline** for reading everything is the disk, at 1 to 2 GB/s, or the hash: a seventh of 290 ns for 50 bytes is 1.2 GB/s on each core. At about 170 MB/s a core, the scrub is seven times above that. Even at the roofline a pass would keep a store's disk busy for five to ten minutes.

So a pass should not read what cannot have changed.

| option | why not, or why |
|---|---|
| A digest in each sealed file | Each site cuts its files elsewhere, and a file of ids may have some twice, or some that have lapsed. The digests of equal copies would differ. |
| A running digest, updated by each write | It describes what the store was given and not what it has written, which is the very fault that the scrub looks for. |
| **Remember the last pass's sums, by the hour in which records lapse** | Each record is read back once, and again in the hour in which it lapses. The total is that of a whole reading, so stores need not agree on what they remember. |

With 35 days of data and a pass every 6 h, that leaves about 1% of the ids and postings, plus the rest of the files that they lie in. This is arithmetic; the test requires under a third, with ten hours of data.
The sums are kept only in memory, and are dropped when a store gains or loses a partition. A partition whose copies differ is read whole before any copy is condemned.

Index: running it, and changing it | the scrub is not the tail at the peak; using more cores, and not reading sealed files again
