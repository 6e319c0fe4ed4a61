# Sites that return at the peak stay out for minutes

**This bug is narrower, but still open.** One of the four sites now votes within the benchmark's 150 s, where none did.

**Who found it, and how it showed.** Our own `bench/peak` [failed on 40 million accounts](regrowth.md#with-40-million-accounts-the-return-fails). Release 1.1.0 had all five sites voting after about 100 s.
With release 1.2.0 only the last site voted after 150 s, and 2.0, 2.4 and 8.4 million writes waited over 2 s. Neither a larger `log_memory` nor a higher least rate for copies brought a site back.

It shows at a quarter of the size too, on eight cores, in five minutes and with a little over 30 GiB:

    go run ./bench/peak -accounts 10000000 -writes 37500 -reads 150000 -log-size 64MiB -calm 5s

## What the profiles showed, and what was changed

The profiles are of that smaller run, on a machine whose other cores were busy.

| fault | evidence | change | test |
|---|---|---|---|
| A source sent all postings and entries of statements up to the present, also those that the receiver had from the log. So a copy grew for as long as it waited | The first site was sent 235 and 295 MB a store, and afterwards 115 and 117. It was a different site, which had missed fewer writes | The source remembers the count of postings at each index, as it does the end of the ids | `TestAStoreIsNotSentThePostingsThatItHasFromTheLog` |
| A store that paused its copy for the log's sake took that for a lack of sources, and read its whole previous database through | 2.6 of a waiting store's 5.4 core-seconds, in the first 10 s | Only a real lack of sources opens it | `TestACopyThatMakesWayForTheLogLeavesTheOldDatabaseShut` |
| Busy cores delayed the probes, and the rate stayed at its least | 4 MiB/s in nearly every sample. In a model, 3% of the link was used, and now 92% | Delay is tolerated in proportion to the probes' jitter. A queue that the copy makes has none | `TestBusyCoresAreNotTakenForAFullLink` |
| A site that waited for its turn listed a whole range twice a second, only to be refused | 0.7 of its 1.8 core-seconds in 10 s | It asks with a range of one record | none, since only the cost differs |
| The source searched Pebble for each record that it had just listed | 0.7 of the 1.6 core-seconds for differences | It keeps small records while it lists | none |
| The receiver sought each key among the marks of the log's writes | 9.4 of 32 core-seconds for receiving | It steps up to 16 times before it seeks | none |
| Four streams mostly waited for the other end | Dumps of the goroutines | Eight streams. A rebuild also no longer flushes early for finished partitions | none |

The three tests fail without their changes. What each change gains by itself at full size was not measured.

## At full size

Two builds ran alternately on an idle machine with 32 cores. Every balance was right in every run, and every run failed.

| three runs each | the changes above | and with a least rate of 32 MiB/s, and shorter rests |
|---|---|---|
| sites that voted after 150 s | 2, 2, 2 | 2, 2, 2 |
| seconds until the first site's first store served | 116, 75, 66 | 75, 75, 78 |
| and the last site's, though the load ended after 178 s | 224, 230, 212 | 209, 214, 215 |
| writes that waited over 2 s | 0, 0, 155,479 | 1,760,917, 304,905, 754,961 |
| the slowest write, s | 0.9, 1.7, 3.8 | 67, 6.9, 18.6 |
| millions of reads that waited over 2 s during the return | 48, 38, 52 | 61, 47, 38 |
| the stores' cores during the return | 15 to 20 | 15 to 20 |

**The attempt that lost** is the right column, commit `d172b40c`. We had guessed that the source was the limit: it rests for as long as it has worked, and counts its waits for a core as work.
But the copies ended hardly any sooner, and far more payments were late.

## What it cost

More reads were late than the 20 to 39 million of earlier runs, in which no site came back. On busy cores a copy may now build a queue of about 35 ms in the model, instead of none. On quiet cores it is still 12 ms.
A source has twice as many streams, and each keeps up to 24 MiB of small records, or about 2 MiB of ordinary accounts.

## What to try next

The rate is no longer the limit. It stood at hundreds of MB/s in many samples in which nothing was sent, so the copy probably waits at the receiver. We suspect its compactions, for which a copy stops at `lsm.YieldAtRuns`. They were a sixth of all the stores' time in the profile.
Two things feed them. Each write to an inherited partition also leaves a mark, even while the site only waits for its turn. And each chunk empties the write-back table, so Pebble gets most writes to a busy account instead of the last.
By our reading, only a chunk that seals the archives needs that. `TestACopyDoesNotMakeTheLogsWritesCostMore` shows it, and is expected to fail. That it is the remaining cause is not shown.
