# A store's restart at the last site

With one site left, a store that restarted at the peak answered nothing for [about 9 s](slow-parts-at-the-peak.md). The pause had to fall to 2 s, and the goal was 1.
A model made all the runs. `bench/restart` gives a store four cores, kills it just before a flush, starts it 2 s later, and checks every answer and balance.
Its *pause* lasts from that start until writes and reads both flow at half of their rate.

## Where the time went

| step | cost | cause |
|---|---|---|
| opening | 0.15 to 0.3 s | The process, Pebble, and the checksums of the redo log's tail |
| the log dials the store | up to 0.5 s, or 2 s if dials had hung | The pause between dials grew during the outage |
| the replay | 1.2 to 2 µs for each write of the cluster, for up to 32 s of the log | A large store flushed every 30 s, and the buffer keeps another 2 s. That is 4.8 million writes. One goroutine unfolded and applied them |
| filling the table | 15 core-seconds for 20 million accounts, during the replay | Eight goroutines began at the first fetch that *arrived*, though none could be answered yet |
| the leader's fetches | up to 2 s | The pause between repeats grew during the outage |
| the redo log | about 0.25 s | Writes wait until it has those from before the outage, and its last segment stayed open |

**The limit.** Unfolding, the buffer, the table and the write-back lists take about 3 µs of CPU for a write with a REF and limits. Four cores would still need 3.5 s for 4.8 million. So no parallel replay reaches 2 s, and there had to be less to replay.

## What was changed

| change | its own gain | test |
|---|---|---|
| While fewer than three sites vote, a store flushes after two million units of work, which are the log's writes and its own versions. It does not while a flush is under way or merges are behind | At most 1.2 million writes to replay, from 4.8 | `TestAStoreFlushesByWorkOnlyWhileClientsWouldWaitForItsReplay` |
| The table takes its size from the first partition, and prefetches the room for a new record | 15 core-seconds to 6 for 20 million accounts, in one profile each | `TestAReserveTakesThePagesOfTheFillingAndNoMore` |
| One goroutine fills it until a read has been answered, and reads from below the buffer | A replay of 1.16 million writes ended at 2.3 s instead of 3.8, in one run each. The second also unfolded large entries ahead | |
| Then half of the cores fill it | 216,000 to 880,000 reads a second in the next 2 s, from 12,000 to 130,000. One run against two, on a quieter host | |
| The table's memory is faulted in before a lock is taken | The applier waited 13 ms for its locks, from 150 to 210 | |
| A backlog is unfolded ahead even if its entries are small | Unfolding had been half of the applier's time | |
| A replay's segments get their size beforehand | `BenchmarkReplay`: 256 to 274 ms, from 652 to 752 | `TestTheSegmentsOfAReplayEndWithItsRunsAndSeldomGrow` |
| A peer that calls is dialled at once | At most 125 ms, from 500, in virtual time | `TestAPeerThatCallsAfterAnOutageIsDialledAtOnce` |
| A lost fetch is repeated when its store is back | One tick, from up to 2 s, in virtual time | `TestALostFetchIsRepeatedAsSoonAsTheOnlyCopyIsBack` |
| A segment that spans 2 s of the log is sealed at once | Up to 0.25 s by the code; not timed alone | `TestEntriesThatComeLateAreSealedAtOnce` |

No format changed, and no rule of exactness. A read still waits for its position, and a flush during the replay still ends where a run of the redo log does. With `-twice` the store is killed again halfway through its replay, and no answer or balance was wrong.

## Results

Three alternate runs of `d7baeb65` and `80c328f2` had one site with two stores of 4 GiB, at the peak with REFs, on a virtual AMD EPYC with 32 cores. Both sizes ran side by side, and the CPUs waited 35 to 192 s a run for their host.
The 4 million accounts had limits. The 40 million came from `bench/prefill` without limits, and the load used 10 million of them.

| | 4 million, before | after | 40 million, before | after |
|---|---|---|---|---|
| **the pause, s** | 7.2; 4.7; 4.4 | **2.0; 1.8; 2.3** | 9.0; 11.5; 7.6 | **1.9; 2.0; 1.3** |
| million writes to replay | 2.7; 3.4; 2.6 | 1.1; 1.1; 1.2 | 4.7; 4.7; 4.8 | 1.2; 1.1; 0.9 |
| the replay's end, s | 7.1; 4.6; 4.2 | 1.9; 1.5; 1.9 | 8.6; 11.2; 7.4 | 1.6; 1.4; 1.1 |
| clients on time again, s | over 12; over 12; 9.2 | 5.4; 4.2; 7.3 | 14.9; over 20; 16.6 | 5.1; 5.9; 5.0 |
| the slowest write, with the 2 s of downtime, s | 9.5; 7.1; 6.7 | 4.2; 4.9; 4.8 | 11.4; 13.9; 9.7 | 3.9; 3.7; 3.4 |
| the store's bytes a write before the kill | 255; 260; 273 | 301; 303; 293 | 193; 190; 202 | 220; 209; 195 |
| its cores before the kill | 1.04; 0.91; 0.89 | 0.96; 0.93; 0.95 | 0.98; 0.87; 0.85 | 0.93; 0.90; 0.89 |

The last run's 1.3 s had a shorter cycle than the worst. The old build with 4 million was killed in the first minute, while its flushes were still 15 to 20 s apart.

**The cost** is five times the flushes, and 7 to 14% more bytes, at a site that is one of fewer than three voters. These runs are too short for the later merges and compactions, which will add to that. A longer run filled its disk, and was not repeated.

**The pause is about 2 s, with one run of six above it, and the goal of 1 s is missed.** Opening takes 0.2 s, the replay 1.3 to 1.7, and the way back to half of the rate another 0.15 to 0.55.
In a replay's first second the store used 2.9 of its four cores, and the applier took 0.9 µs for a write. A smaller `ReplayWork` would shorten the pause by up to a second, for more bytes. The buffer's 2 s of the log, or 0.4 s of replay, would remain.
The page cache was warm in every run. After a loss of power the table is filled from the disk, which was not measured. Nor were separate machines, or clients that send again after a second: with an early build and six cores for all else, those got no write through for 5 s after the replay.

## Reads while the table fills

With 40 million accounts on separate machines, reads were up to 10 s late in one trial, and 3.2 and 2.0 s in two later ones, with no change to the filling. In the first, the store had no idle core for 10 s, its host took up to two of its six, and it read under 25 MB/s from its disk. So cores were the limit.
One run of `bench/restart` showed the same with 20 million accounts in one store on three cores, at half of the peak. Reads ran at a tenth to a quarter of their rate for 3.5 s after the replay, and were up to 6.2 s late.

| of the store's CPU in its first 6 s | |
|---|---|
| filling the table, of which half is waiting for memory | 40% |
| reads that miss the table | 19% |
| the replay, the writes and the rest | 41% |

**This is still open.** No schedule can serve such reads: at the peak they would need more cores than the store has. Holding them back until the table is full would, by these shares, end the wait a third sooner, and answer nobody meanwhile. That was not built.
Filling each partition's records in the order of their pages lost. It is the commit "table: fill a partition's records in the order of their pages". Two goroutines filled 20 million records in 4.6 to 6.3 s, against 2.9 to 6.0 without it, on a busy machine. The misses only moved to the gathered records.
What is left is a table that outlives the process, or [a second copy in the site](../docs/scaling.md#two-copies-in-a-site), which answers meanwhile.

## What lost, and wrong guesses

- **Telling the store which entries are overdue** (`45a0eeaf`). In the first run, writes began 1.7 s after the replay. We guessed that the log's time stood still, so that the last segment waited its whole 2 s. The test passed without the change, since a leader's idle entries go on during the outage. The growing pauses between fetches fit the same 1.7 s.
- **The first build with the shorter replay** still took 3.8 s with 40 million accounts. The goroutines that filled the table took two thirds of the cores, and a sixth of their time went to sorting the replayed versions, which the table had already.
- **Flushing that often at every site** was not built. With three voters another copy answers during a restart, so the bytes would buy nothing.
- **Answering before the replay ends** was not built. A store cannot know that a key is unchanged without unfolding the entries, which is the largest part of the work.
- **Saving the table** was not built. It would be 0.8 GB at each save, or shared memory, which a loss of power takes.

Index: availability | what a restarted store's clients wait for, and a replay that is bounded by work
