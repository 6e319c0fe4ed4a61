# A cold leader carries the peak at the target's ratio, and a log loads ids three times as fast

## The question
A leader that had just started [carried 53 to 77% of the peak](ten-times-memory.md), and would have been cold for three hours at the target. [Workers and overlapped reads](cold-leader.md) had since brought that to 89 to 99%, on hosts too noisy to say more. What does a cold leader still cost, and how near to the disks and links can a log warm?

## The setup
A model ran [`bench/prefill/cold-log`](../bench/prefill/cold-log) on ten cores of a virtual AMD EPYC. Other work kept the machine's load average near 50, and shared its one disk, which reads 1.2 GB/s. One site had two stores of 256 MiB, each with 2.6 GB: 20 million ids and 2 million accounts. There was no TLS and no distance. Under load the files of ids were dropped from the kernel's cache five times a second.

    bench/prefill/cold-log build DIR
    bench/prefill/cold-log warm DIR
    bench/prefill/cold-log load DIR --writes 150000 --log-memory 0MiB --store-memory 400MiB --seconds 10
    bench/prefill/cold-log load DIR --writes 150000 --restart

*Before* is `41dcebf0`, whose loading is that of `d7baeb65`. *After* is `2c0a73d3`, which also has other changes to the executor and the stores. **Eight stores, reads beside the peak, and a disk for each store were not run.**

## What a cold leader costs
A log with no memory at all asks the stores for every id and account. What that costs depends on the bytes that a store's filters have for each id. The target's stores have 1.9. A store of 256 MiB has 0.8 at ten times its memory, because its heap and its program take most of it.

| filters' bytes for an id | pages read for a write | writes a second, of 150,000 | p99, ms | µs of the stores for a write |
|---|---|---|---|---|
| 2.0, before, three runs | 0.06 | all | 90; 59; 57 | 20; 21; 21 |
| 2.0, after, alternating with those | 0.06 | all | 66; 105; 455 | 22; 22; 24 |
| 0.8, before, with the accounts loaded, one run | 0.33 | 128,000 | 2,000 and rising | 27 |

At the target's ratio two stores and one disk carry the whole peak, and did so before. The third run after was much slower than the others, for a reason that we did not find. Eight stores would each read 1,100 pages a second. At 0.8 bytes the one disk read 50,000 pages a second, and a page cost about 20 µs of the kernel's time. Eight stores would each read 6,000 to 10,000. The executor ran for 41% of that run.

**We did not make the proof cheaper.** Ribbon filters would save three reads in four at 0.8 bytes, by arithmetic. But they take about five times as long to make, and after a power cut a store has no filters until it has made them all, just when every log is cold too.

## A restart under the whole peak, at ten times memory
**These runs do not show that the peak is always carried.** The log was killed under 150,000 writes a second, so each of the two stores had four times its share, on one disk. A rate above 150,000 works off the pause.

| build, in the order of the runs | thousand writes a second while it had a backlog | slowest write, s | warm after, s |
|---|---|---|---|
| before | 121 to 189 | 2.3 | 33 |
| after | 73 to 152 | over 6.3, and the run was ended before its audit | 32 |
| before | 104 to 185 | 3.7 | 35 |
| after | 165 to 221 | 1.7 | 13 |
| after, without the changes to loading | 166 to 207 | 2.1 | 20 |
| after | 83 to 120 | 8.3 | 28 |

Two of the three runs of the new build fell behind, and the third was the best of all. The machine's other work probably explains that spread, but we did not measure it, and a further run without the changes gave no result in its time. The backlog grew while the accounts were loading, which took 6.5 to 23 s against 3 s without load.
On two cores at 22,000 writes a second, all five runs were carried. The log was warm after 28, 23 and 25 s with the changes, and 30 and 27 s without. A write's p99 was 1.35 to 1.43 s in both, which is the restart itself. Every audit that ran found all balances right.

## Warming, on an idle cluster

| 40 million ids, three alternate runs | seconds | ns of the log for an id | ns of the stores | MB/s from the disk |
|---|---|---|---|---|
| before | 10.2; 10.4; 10.9 | 173 to 188 | 310 to 320 | 200 |
| after | 3.2; 3.2; 2.9 | 90 to 95 | 233 to 260 | 670 |
| the disk's limit | 1.7 | | | 1,200 |

| each change on top of those above it, one run each | seconds |
|---|---|
| each scan fills a filter of its own, outside the locks, and an id takes 9 bytes on the wire instead of 16 | 8.3 |
| a scan does not rest while writes are on time | 6.0 |
| the next page is asked for while the last is being taken | 4.2 |
| a store reads a page on a third of its cores | 2.5 |

The first change matters more with eight stores, since the lock capped them together. `BenchmarkLoadIDs` on two cores went from 17 to 38 million ids a second. It also mends [a filter that needed twice its room](bug-loaded-ids-outstay-their-retention.md). The log too takes pages on at most a third of its cores, and a scan still rests once writes are 250 ms late.

**Accounts gained little.** Four million took 2.5 to 3.2 s before, and 3.2 to 3.6 s after, at one page for each partition. The follower that [had 30% of them after 150 s](where-the-time-goes.md) had pages a sixteenth as large as now, and its stores waited for the log's next entries before each. All pages of a partition now ask for one position, so only the first waits. On two cores, which were the limit, a follower loaded 24 million accounts in 27, 29 and 30 s before, and in 25, 24 and 24 s after.
The hashing has left the lock, and the lock is now taken for 256 records and not for a whole page. But it is still held for 0.15 µs an account, and `BenchmarkLoadAccounts` on two cores stayed at 4.2 million a second.

## The target, extrapolated
Each of eight stores has 3.1 billion ids of 52 bytes, which is 163 GB.

| for 25 billion ids | arithmetic | time |
|---|---|---|
| the disks' limit, at 1 GB/s each | 163 GB / 1 GB/s | 2.7 min |
| the link's limit, at 10 Gbit/s | 25 billion × 9 B / 1.25 GB/s | 3 min |
| before, at the 5 million a second that eight stores reached | | 83 min |
| after, for stores of ten cores | 3.1 billion / 6.4 million a second | 8 min |
| after, for a log of 8 cores, of which 2 take pages | 25 billion × 50 ns / 2 | 10 min |

The 650 million accounts come first. They [took 258 s](warm-up.md) before, and the lock allows 100 s. So a log should be warm after 12 to 15 minutes, which is four or five times the limit. What stands in the way is the 240 ns for which a store reads, unpacks and hashes each id, and the log's cache miss for it. The filter needs 63 GB of `log_memory`; with less, a leader keeps asking the stores, as in the first table.

## Other designs

| option | why not |
|---|---|
| A checksummed local file of the filter, with its era and position | It would read 63 GB in about a minute. But the log's disk needs that room, and an empty or trimmed log gains nothing, so loading stays beside it. It also adds a proof that the file covers this very history after each recovery, restore and repair. Not built |
| Load from the stores' index, which is sorted and a sixth of the size | It has 40 bits of each hash. With 25 billion ids, 2.3% of new ones would match by chance, and be fetched for 35 days. Not built |
| **Load from the stores' records, faster** | Chosen. Nothing is saved, so the proof of coverage is unchanged: the store has archived all ids up to the scan's position, that position is in the log's own history, and the log adds the rest |

## Planted faults
We planted 13 faults in the new loading, such as a generation that is never published, a loss that is not recorded, and ids that are dropped a second early. The tests caught 12. The survivor forgot the log's own writes between two pages, and `TestAllPagesOfAPartitionAskForOnePosition` now has a store that stays behind. Five rules were added to [the mutants](../internal/lab/mutants/memory_test.go). Crashes, recoveries and moves are left to the simulator's existing comparison of each log's memory with the stores, of which we ran 11 schedules.

**Wrong guesses.** We expected the lock to be the limit with two stores too, and the first change gained a fifth. The rests and the waiting for one page at a time were the larger part. And our first harness dropped the files of accounts as well, which made reads fall behind even for a warm leader.

Index: speed, in the order of the work | what a cold leader costs for each id, a faster load of ids, and why the filter is not saved
