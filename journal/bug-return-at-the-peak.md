# Sites that return at the peak stay out for minutes

**Narrower, but still open:** [on the new store](returns-after-the-new-store.md) all five sites vote in time, but one run of the latest three had late writes. This entry has the attempts up to release 1.3.0, in which three of the four sites voted within its 150 s, and millions of requests could be late.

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

## A second attempt, at the receiver

We suspected the receiver, because each chunk emptied the write-back table and synced the archives. **That was a real cost, but it was not the cause.**

To give a store its full load on eight cores, we ran three sites of one store each, with 20 million accounts and 75,000 writes a second. Other work shared the machine, so the figures are rough, and all are from single runs.

| fault | evidence, in core-seconds for each 25 s | change | test |
|---|---|---|---|
| Each chunk and each finished partition forced a write-back and a sync | Ingesting took 3.7, and afterwards 1.0 to 1.6, though that copy was slower | A rebuild's progress is saved by the next flush | `TestACopyDoesNotMakeTheLogsWritesCostMore`, and three tests of crashes and races beside it |
| Marks doubled the write-back table, which then filled the heap | After the change above, the collector took 6.4 in one profile, and afterwards under 0.3 | Marks are made only when the table is written back | `TestTheLogWinsOverAChunkWhereverItsWriteIs` |
| While a flush for the log's trim ran, a second was begun | Two sorted runs every 15 s, and afterwards one | A flush that is under way counts | `TestTheLogsWaitForAFlushBringsOnlyOne` |
| Filling the cache waited for memory once for each account, and listings grew anew for each range | 2.5 and 1.1 | Batches are prefetched, and listings are used again | none, since only the cost differs |
| The default `log_memory` held 15 million accounts | Payments waited for the stores that supply the copies | It is 4 GiB, so a log may take 3 GiB more | none |

A crash now loses up to 30 s of a rebuild's finished partitions, and fetches their last parts again.

Two builds again ran alternately at full size. They had the redo log always on, but did not yet compare old ids. Every balance was right, and every run failed.

| three runs each | these changes | and a source that does not rest for its waits for a core |
|---|---|---|
| sites that voted after 150 s | 2, 1, 2 | 3, 3, 2 |
| seconds until the first site's first store served | 103, 68, 64 | 55, 71, 66 |
| and the last site's, after the load had ended | 220, 191, 204 | 178, 196, 205 |
| writes that waited over 2 s | 611,380, 0, 0 | 2,446,773, 107,636, 1,658,153 |
| millions of reads that waited over 2 s during the return | 23, 19, 26 | 31, 31, 26 |
| millions of requests that the load never got to send | 55, 22, 39 | 39, 31, 51 |
| the stores' cores during the return | 13, rising to 19 or 20 | 13, rising to 20 |
| and before the first loss | 9, 18, 14 | 16, 17, 16 |

So the left column is no clear gain over the first attempt. We kept it, since each change removes measured work. The right column, commit `38d2efec`, lost: it gains a site, but makes far more payments late.

## What we knew then

The machine is full. All processes together use 26 to 28 of its 32 cores, and the gateways and the load get less as the stores take more. On the smaller run, one store's catch-up costs about 75 core-seconds:

| | core-seconds |
|---|---|
| the source reads and hashes every record, and sends the datasets | 33 |
| the receiver does the same, and writes the difference | 20 |
| it reads every account again for its cache | 10 |
| its further compactions, and the check of its files | 12 |

A store that waits for its turn also spends half a core on following the log. Most of a walk is Pebble's merging, since 12 to 18 sorted runs hold several versions of each account. The same runs make a read that misses the cache cost 25 to 60 µs.

We estimated that the catch-up must cost about half as much.

## A third attempt: the source's reads

**We were wrong to blame the late requests on the cores alone.** In every dump of a source's goroutines all eight workers for reads were occupied, though they used only 1.7 cores.

| fault | evidence | change | test |
|---|---|---|---|
| One read in twenty missed the cache, and cost about 60 µs. Half were values of 256 bytes, which no bucket could hold. The rest were accounts whose buckets had overflowed by chance | 1.4 of a source's 3.8 cores. In a model of the load 7.8% missed, and now 0.3% | Buckets have 2 KiB instead of 512 bytes. A record of up to 448 bytes enters when it is read | `TestReadsAtThePeakHardlyEverMiss` |
| A copy held the write-back table's one lock while it went through a shard. The writer waited for that, and all reads behind the writer | A third of the workers in the dumps | Each shard has its own lock | `TestAReaderOfOneShardHoldsUpNoOther` |
| One gateway starved itself | [Its own entry](bug-backlog-looks-like-a-short-timeout.md) | | |

Both tests fail without their changes. In `BenchmarkCache`, a read or a write costs the same as before while the accounts fit. If only a third of them fit, a write costs 610 ns instead of 520.

| three runs each, at full size | these changes | and the shorter rests of `38d2efec` |
|---|---|---|
| sites that voted after 150 s | 2, 2, 2 | 2, 2, 2 |
| seconds until the first site's first store served | 71, 64, 60 | 61, 63, 81 |
| writes that waited over 2 s during the return | 0, 0, 0 | 21,241, 0, 1,375,375 |
| and afterwards, mostly at the last loss | 0, 782,359, 0 | 9,911, 0, 1,277,875 |
| millions of reads that waited over 2 s during the return | 0, 0.1, 0 | 1.3, 0.1, 0.9 |
| requests that were never sent | 0, 0, 0 | 0, 0, 165,133 |

So the clients were now served, but the copies were no faster: the freed cores went to the reads that had been dropped before. The shorter rests lost again.

## A fourth attempt: the catch-up's cost

We profiled five sites of one store each, with half of the accounts and half of the load, so that each store had its full share.

| fault | evidence, in core-seconds for each 25 s | change | test |
|---|---|---|---|
| While a store waited or copied, each write of the log left a second record in Pebble, so that no older chunk would replace it | A waiting store's flushes took 1.6 to 3.2, and afterwards 0.6 to 1.5 | One list for each partition and write-back, in format 8. Only a chunk that is older than a list expands it | `TestWritesDuringACatchUpCostPebbleNoSecondRecordEach`, `TestAListedWriteWinsOverEveryOlderChunk` |
| The receiver read every account a second time, for its cache | 4.6, and afterwards 3.0 for over half as many accounts again | The comparison fills the cache | `TestAccountsAreReadAgainOnlyIfTheComparisonLeftAGap`, `TestACatchUpCachesExactlyTheAccountsThatExist` |

Each test fails without its change, or with a planted mistake. Our first test of the cache passed with stale balances in it, since one large record made the store read everything again.

**What it cost.** A chunk that is as new as the log's write now replaces that record. So a source that is silently wrong about such a record passes it on, as it always did for the others, until the scrub finds it.

With these changes and the first two below, that run at half of the size passed on 16 cores, in its one try: all five sites voted after 126 s, and no write waited 2 s. **At full size it still failed.**
The machine's other 16 cores were partly idle in the smaller run, which probably flattered it.

| three runs each, alternately | release 1.2.0 | `bbcb8a3d`, in which a busy source has half of its cores |
|---|---|---|
| sites that voted after 150 s | 1, 1, 1 | 2, 2, 2 |
| seconds until the first site's first store served | not under load | 62, 57, 69 |
| the second site's | | 143, 139, 150 |
| writes that waited over 2 s | 4,929,225, 2,498,905, 7,104,150 | 93,819, 480,151, 2,440,760 |
| the slowest write, s | 26, 97, 75 | 4.4, 6.3, 18.6 |
| millions of reads that waited over 2 s during the return | 31, 34, 47 | 0, 0, 3.1 |
| millions of requests that were never sent | 40, 20, 32 | 0, 0, 0 |

Every balance was right in every run.

**Tried and not kept.**

- A busy source may use half of its cores and not a quarter, as in commit `271ca036`. The first site came hardly any sooner, and writes were late during the return in all three runs, where none had been after the third attempt.
  So it had a quarter again, until the next attempt.
- Blocks of 16 KiB in level 0, commit `49549d7a`, would save some of the reading. But a bad block then loses more, and two tests of damaged tables failed.
- To mark no write until a partition's copy begins would be simpler than the lists. We did not build it, since an old copy that is the last one left could then no longer be used.

## A fifth attempt: sketches that were too small

**We were wrong to suspect the control of the rate.** At half of the size, the source's goroutines waited for it in under a sixth of the samples, and rested in two thirds.
But the profiles showed that a source hashed 1.75 times as many records as its receivers. A log of every range gave the reason.

One figure for the whole store sized every sketch. Yet accounts sort by name, and the busy ones come first. In one catch-up, a quarter of a partition's first range had changed, a twentieth of the second, and nothing in the third.
So the figure had fallen by the time that each partition began, its first sketch was too small, and the source read that range again, often twice.

Each range is now sized by the same range of earlier partitions. In `TestASourceReadsEachRangeOnceThoughOnlyTheFirstAccountsAreBusy`, about 220 sketches are too small without that, and about 40 with it. It costs eight bytes of memory for each range of a partition.

| at half of the size, one run each | the gateways' cores, which show how slow the shared machine was | sketches too small, for about 770 ranges | seconds until the first site served | and the last |
|---|---|---|---|---|
| before | 1.1 to 1.2 | not counted | 65 | 185 |
| before | 0.9 to 1.1 | 261 to 414 | 46 | 122 |
| with the fix | 0.8 to 0.9 | 40 to 74 | 28 | 68 |
| and with half of a source's cores | 1.0 to 1.2 | 32 to 95 | 40 | 120 |

Only the first and the last row had a machine of about the same speed. **At full size every run still failed.** These two builds ran one after the other, and not alternately.

| three runs each | with the fix | and with half of a source's cores |
|---|---|---|
| seconds that the CPUs waited for their host | 90, 198, 13 | 1,301, 5, 21 |
| sites that voted after 150 s | 2, 2, 2 | 1, 4, 4 |
| seconds until the first site's first store served | 59, 73, 54 | 75, 51, 56 |
| and the last site's | 186, 208, 185 | 184, 155, 153 |
| writes that waited over 2 s during the return | 0, 1,367,732, 0 | 2,907,555, 0, 0 |
| and afterwards | 0, 1,191,931, 1,299,095 | 0, 1,913,033, 0 |
| the slowest write, s | 1.0, 45, 32 | 46, 29, 0.8 |
| millions of reads that waited over 2 s during the return | 0, 3.7, 0 | 44, 10.4, 0.6 |

Every balance was right in every run. We kept the right column, since the cluster gets its third and fourth copies most of a minute sooner. **The cost is that more reads are late** while the copies run.

## What is left to try

- The machine is full once the first site supplies others. At half of the size, the copies took about 400 of the stores' 1,260 core-seconds, and Pebble's compactions 300.
- [The two sources can choose different sites.](bug-sources-choose-different-sites.md)
- In two runs about a million writes were late just after a site had begun to vote, while no read was. We suspect that its stores lagged, so that the gateways slowed the SETs and the payments behind them. We did not confirm that.
- Each site that has returned loads its log's memory at once, which takes 0.2 cores at each of its stores while the others still copy.
- When the lead moves to a returned site, its stores lack the values of 256 bytes, since nobody has read them there:
  `TestAStoreThatNobodyHasReadHasTheValuesThatAreWrittenOften` shows that, and is expected to fail.

Index: replies | a copy that grew while it waited, a source whose reads had no time left, and what a catch-up costs
