# Where a store's CPU goes at full size

## The problem

A write cost a store 5.5 to 6.5 µs and a read 2.75, against [gates](store-gates.md) of 4.5 and 1.5. Nobody had profiled the new store with 20 million accounts.

## The profile

A model ran `676b9934` once, on eight cores of a busy virtual Xeon. It printed 6.21 µs a write and 1.89 a read, of which the profiles have 5.7 and 1.75.

    go run ./bench/store -phases peak -duration 90s -profiles DIR

| a write, at the follower | µs | | a read: the leader's store beyond that | µs |
|---|---|---|---|---|
| unfolding the postings | 0.90 | | workers: repeats, refunds, LOOKUP, spot checks | 0.58 |
| dividing a segment between lists and archives | 0.79 | | the table, and hashing the keys | 0.33 |
| the write-back, which is mostly sorting | 0.76 | | receiving and decoding | 0.15 |
| ids: appending them, and their sums | 0.60 | | encoding and sending the direct answers | 0.12 |
| the table | 0.42 | | the scheduler | 0.12 |
| the index of open holds | 0.39 | | applying entries one by one | 0.09 |
| adding to the buffer | 0.35 | | a report after each entry | 0.06 |
| receiving | 0.27 | | finding what is due | 0.06 |
| Pebble's flushes | 0.25 | | the rest | 0.24 |
| merges of accounts; the scrub; statements | 0.19; 0.17; 0.15 | | | |
| the rest | 0.46 | | | |

**No part of a write is over a sixth.** A write has five records, which each pass through four or five places. Two seconds lie between some of those, so the memory is cold each time.

**Only a third of a read's figure is spent on reads.** The rest is the leader's work for writes, or is paid for each message. On machines of their own, stores took about one core [for 340,000 keys a second and for 820,000](where-the-time-goes.md).

**The roofline.** On this Xeon a load that misses every cache takes 150 ns, or 12 ns if it overlaps with others. A key needs one hash of 25 ns and three such loads, which is about 0.1 µs with its copying. The table takes 0.27, and a whole direct answer about 0.5.

## What we changed

| change | what it saved, by the profiles of the run below |
|---|---|
| **The buffer keeps entries of statements as numbers.** They were two fifths of its versions. Each was encoded as a key, copied into a path, gathered as a record and parsed again. | about 0.2 µs a write |
| **A write-back list begins at the size of the last.** It used to grow from nothing whenever a view was open, or the last flush had been small. | 0.06 µs a write |
| **A Bloom filter says whether Pebble may have a record of refunds.** See below. | about 0.12 µs a read |
| A report no longer makes a call for each partition. | 0.02 µs a read |

One run had the builds before and after these side by side, at 60% of the size. A write went from 7.02 to 6.73 µs, and a read from 2.21 to 1.98.

One run of `5fd7ae06` was at full size beside release 1.3.0, for three minutes on a virtual AMD EPYC. Another benchmark opened accounts on its other 12 cores meanwhile, and the CPUs waited 31 s for the host.

| | gate | release 1.3.0 | now | share of the release | [that share before](store-gates.md#the-peak) |
|---|---|---|---|---|---|
| CPU for a write, µs | 4.5 | 13.43 | **6.15** | 46% | 40 to 41% |
| CPU for a read, µs | 1.5 | 3.63 | **2.51** | 69% | 79 to 89% |
| bytes to disk for a write | 420 | 591 | 315 | | |

**Both gates for CPU are still missed, and this run shows no gain for a write.** It was half as long as the earlier ones, which favours the release, whose cost rises with time. We have not told that apart from a loss.

### The filter of refunds

We counted what the workers looked for on the disk. Over a third of it was one kind of record, which was never there: what a hold has paid or been refunded since it ended. Every LOOKUP of an ended hold asks for it, as every refund asks for its own, and a batch of payments waits meanwhile.

[We had left that alone](direct-reads.md#what-we-left), because the table can prove an absence only while all refunds fit into it. A filter needs two bytes for each, and the open holds had one already, with rules for copies and views.
Refunds have filters of their own, since they are kept for 35 days and would fill those of the holds. They get a quarter of that memory, and are made second. **So a start now reads all keys of refunds once, in the background.** At the target that is about 90 million for a store (computed), and we have not measured it.

### Workers

A store had one fetch worker for each core, up to eight. But a worker mostly waits for the disk. Stores on two cores, with data beyond memory, gave a cold leader about 12,000 ids a second each, while their cores and disks were under 60% busy.
A store now always has eight. **We have not measured what that gains,** nor what it takes from the applier when reads overload two cores. Stores on four cores or more had eight already, unless a quota limited them.

## What lost

| option | result |
|---|---|
| Prefetch instructions in assembly, in a pipeline of three stages (the commit "table: try a pipeline of prefetch instructions") | At first 10% slower than plain loads. Go checks a pointer to a page by loading the page's first byte, which no hint had asked for. With slices a key took 0.22 µs and not 0.27. That is 3% of a read, for assembly on each processor. |
| Slices alone, without that hidden load | No gain, since the plain loads overlap it. |
| Huge pages for Go's heap | 3.39 to 3.44 µs a transfer in `BenchmarkTransfers`, against 3.26 to 3.55. |

## What stands in the way

Each of these is worth 2 to 5% (estimated), and none was built.

- A table of our own for the recent holds, whose misses could overlap. A Go map takes 0.4 µs for each change.
- Answering the leader's fetches where they arrive, if the buffer and the filters suffice.
- Buffers for frames that are used again.
- A report after every second entry only.

A write at 2 µs needs fewer places for a record, which is [the other engine](accounts-leave-pebble.md) and its hazards.

**A restart is its replay.** A store with 7 million accounts opened in 16 ms, and answered after 1.26 s. It must first apply all that followed its last flush, at about 500,000 writes a second. So the figure depends on when it was killed, and at the peak it can reach 4 to 5 s (computed).

**Accounts at ten times memory still have no comparison.** The new build opened 27 million in 302 s. Release 1.3.0 had not after 420 s, when the run was stopped.

Index: speed, in the order of the work | a flat profile, four small gains, and prefetch instructions that did not pay
