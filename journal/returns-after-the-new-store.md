# Four sites return at the peak, on the new store

## The problem

With release 1.3.0, `bench/peak` [failed every time](bug-return-at-the-peak.md). The goals were a second voter after 30 s and all five after 60, with no request waiting over 2 s. A return's source should take at most 20 core-seconds, and a whole copy should run at 150 MB/s a store.

**Moving [accounts out of Pebble](accounts-leave-pebble.md) was enough to pass.** These are three runs of `e21d3d58` at full size, on a virtual AMD EPYC with 32 cores. Release 1.3.0 did not run beside it. Every balance was right.

| seconds that the CPUs waited for their host | 88 | 5 | 21 |
|---|---|---|---|
| seconds until all five voted, of 150 allowed | 127 | 105 | 118 |
| writes and reads that waited over 2 s | 0 | 0 | 0 |
| the slowest write, s | 0.8 | 0.9 | 1.0 |
| a write's p99 over the floor during the return, ms | 490 | 454 | 423 |

## What was changed

| fault | evidence | change | test |
|---|---|---|---|
| Reading a range cost 440 ns a record at the source, much of it in closures, copies of the key and a map | With 5 million accounts on three busy cores, comparing took the source 4.4 core-seconds, and afterwards 3.2. The receiver's listing took 2.7, and then 1.7. One run each | Converted partitions have a loop of their own. A cursor moves a key's last bytes as one word, a listing keeps each record once, and a filter spares most searches | none, since only the cost differs |
| Streams mostly waited for round trips | With only 300,000 accounts, a site still took 9 s for its 256 partitions | 12 streams, and not 8 | |
| Each stream forced a seal every 2.5 s, and each partition's accounts a sync, under the lock that the log's writes need | By reading the code. Its gain was not measured | A stream saves its progress with anybody's seal | `TestStreamsSaveTheirProgressWithEachOthersSeals`, `TestTheRecordsThatFollowAPartitionsAccountsCostNoSync` |
| The rate moved once in four round trips | In a model of a link of 70 ms it took 4.0 to 4.8 s to get there, and then built a queue of 155 to 896 ms. Now that is 1.5 to 1.8 s, and 56 to 165 ms | It moves with each probe, up or down, until a limit is known | `TestACopyOnALongLinkSoonHasItsRate` |
| [The last site's stores chose different sites](bug-sources-choose-different-sites.md) | | They add up what they know | see there |
| The leader's stores went on supplying at full speed | | Once another site can supply a store, that takes one stream from them. It takes all again if that one brings twice as much as all of the other's | `TestACopyComesFromTheLeadersSiteOnlyAsFarAsNoOtherSuppliesIt` |

## What a return costs without load

A store with 5 million accounts missed a million writes, which is a quarter of the gate's size. Both sites shared three cores of a busy virtual Xeon, and the builds ran alternately on the same folders. A scrub after each of the later build's returns found no difference.

| three runs each | `e21d3d58` | `4b23efee`, which has the rest of the new store too |
|---|---|---|
| the source, core-seconds | 6.6, 7.5, 7.2 | 4.4, 5.5, 4.7 |
| the receiver | 10.3, 10.7, 10.6 | 7.6, 9.1, 8.3 |

Four times that is 18 to 22 core-seconds for the source, so this does not show that the gate of 20 is met.

## At full size

One build, `dadef45e`, ran once in each of three ways. It also had the store's new table, redo log and index, and [the saved sums](../internal/store/idsums), so these runs do not say what the changes above gain by themselves. Profiles and stacks were taken throughout, which costs a little.

| | as it is | with 24 streams | with all four sites' stores empty |
|---|---|---|---|
| seconds that the CPUs waited for their host | 14 | 27 | 279 |
| seconds until two, three, four and five sites voted | 30, 68, 73, 87 | 34, 60, 88, 130 | 50, 138, 141, 149 |
| writes that waited over 2 s before the first loss | 0 | 6,386 | 754,221 |
| during the return | 0 | 21,916 | 7,958,088 |
| in all | 0 | 1,227,562 | 10,059,097 |
| reads that did so during the return | 0 | 0 | 788,882 |
| the slowest write, s | 0.8 | 13 | 97 |
| a write's p99 over the floor during the return, ms | 236 | 1,243 | 75,982 |
| MB that a store copied | 566 to 1,012 | 419 to 1,110 | 2,801 to 2,974 |

Every balance was right. The second and third runs had late writes before any fault, so the machine was worse then, and they cannot show what their copies did to payments. Most of the second run's were in the warm-up or at the first two losses. The third run failed.

**The second voter met its goal, and all five did not.** Of the 30 s, the store took 6 to start and get its first megabytes, 16 to copy, and 8 until its site had served its probation and voted.
The later sites took 29 to 53 s each, side by side and beside the first ones' logs filling their memory. The stores used 13 cores on average, and all processes 25.

| one store's return in the first run, in core-seconds: the mean of four | |
|---|---|
| the source | 25, of which 16 to compare ranges |
| the receiver's streams | 35: 12 to fill the table, 8 to list its ranges, and 7 under the lock |
| following the log meanwhile, and merges and sums of what came | 19 |
| filling its log's memory afterwards | at least 5 |

**A whole copy ran at 67 MB/s a store, and misses its goal.** In the third run, 78% of the receiver's stacks waited for a lock. Ingesting took 26 core-seconds a store under the database's one lock for commits, so no number of streams could pass 110 MB/s.

## With the windows, one run of three failed

These are three runs of `638e0f7a`, with default settings, on another machine of that kind. It adds [the windows](one-flow-control.md), among other changes. Release 1.3.0 did not run beside it. Every balance was right, and no read waited over 2 s.

| seconds that the CPUs waited for their host | 91 | 12 | 7 |
|---|---|---|---|
| seconds until all five voted | 86 | 81 | 84 |
| writes that waited over 2 s | **1,377,402** | 0 | 0 |
| the slowest write, s | **70.7** | 0.8 | 1.5 |
| requests that timed out; that were refused | 109,631; 8,678,450 | 0; 0 | 1,342; 0 |
| a write's p99 over the floor before the first loss; during the return, ms | 75; 50,028 | 32; 347 | 20; 682 |

**So the benchmark does not yet pass three times of three on this code.** In the first run the backlog began during the return, and had not cleared at the end, 28 s or more after all five voted. The gateway in den went 2.1 s without a write.
The busy host may have begun it, but `e21d3d58` passed with 88 s of such waits. We suspect that a window shrank under the delay and stayed too small for the clients' retries. That is a guess: the gateways' metrics were not read in this run, and they are where to look first.

## What failed, and wrong guesses

- **Sixteen streams.** A store keeps 16 connections of one peer, and hangs up on the oldest for the next. So a survey could break a stream, the receiver backed off, and its site lost the turn. With 32 streams, four empty sites took turns for 50 s and none finished.
  The package's tests passed, since a broken stream only costs time. The number of streams now follows from that limit, which release 1.3.0 has too.
- **Twenty-four streams,** with that limit raised, gained nothing in their one run. The receiver's streams waited for its lock and for its sums instead.
- **Raising the rate with each probe, but lowering it only with each step,** built queues of up to 2.2 s in the model.
- **A source that came when every partition had a stream never took one over,** since it had no speed to compare. Eight streams had hidden that in the test. It now counts as a stream's share of the least rate.
- **The saved sums at first stopped every return.** A span that had been read again became void with its next id, and each partition's question waited behind the mending. No site had its copy after 100 s. Only a run of the real load showed it.

## What is left

Copies now [give way to payments](copies-give-way.md), and [a chunk's work has left the lock](returns-at-size.md#a-whole-copy).

- The source compares for twice as long as the receiver lists. We suspect sketches that are too small, after which it reads the range again, and the sorting of the write-back lists for each range. Neither was counted.
- Both ends still hash every opening balance, which is half of the records. The goal of 2 core-seconds needs saved sums of those, and of the accounts that have not changed.
- A returning store still checks all its files before it serves.

Index: replies | the walk, the seals, the rate and the order of a return, and why a whole copy is still slow
