# Where the cores go at the peak

## The problem

At the peak the servers took about 14 cores, and the goal is 6. The benchmarks of [a store](store-write-path.md) and [a gateway](gateway-cpu.md) explained under half of that.
The rest turned out to be the cost of messages, and not any one function. **The goal is still missed.**

Unless it says otherwise, a figure is from the five-site demo on a virtual AMD EPYC with 32 cores that ran nothing else, under this load. Every run that ended passed its audit.

    holdout bench --dir demo --pipeline --day 0 --accounts 2000000 --writes 150000 --reads 600000

CPU time comes from each thread's `schedstat`, wake-ups are voluntary context switches, and writes are `syscw` in `/proc/PID/io`. Waits are those at nyc, where the floor is 40 ms for a write and 36 for a read.

## The profile

This is `8506e0a3`, sampled with `perf record -g`, which sees the kernel too. Each kind of process is from another run of 10 s, and the host was busy during that of the logs. On a calm host the whole came to 13.5 cores.

| | cores | in the kernel | thousand wake-ups a second | thousand writes | by goroutine |
|---|---|---|---|---|---|
| the leader's log | 2.5 | 0.9 | 17 | 13 | connections 0.97, the executor 0.43, the scheduler 0.30, feeds 0.21, the disk 0.16, resident tables 0.14 |
| four other logs | 3.6 | 1.8 | 31 | 13 | feeds 0.75, the disk 0.69, resident tables 0.56, connections 0.55, the scheduler 0.44, zeroing segments 0.25 |
| the leader's two stores | 2.4 | 0.8 | 14 | 9 | fetches 1.09, connections 0.36, the scheduler 0.27, the writer 0.23, the applier 0.21, merges and flushes 0.13 |
| eight other stores | 2.9 | 0.7 | 12 | 7 | the writer 0.96, the applier 0.73, connections 0.33, flushes 0.25, the scheduler 0.22, merges 0.15 |
| three gateways | 3.0 | 1.2 | 28 | 17 | the scheduler 0.58, clients' sockets and parsing 0.51, rounds 0.49, connections 0.45, replies 0.31, evaluating reads 0.29 |

No function outside the kernel had over 5% of its process. The largest were `memmove`, the clearing of new memory, and the loops that prefetch. The collector's workers were under 1% of a gateway, and not among the ten largest goroutines elsewhere.
In the kernel, writes took 1.3 cores, `futex` 1.1, reads 0.6 and `epoll` 0.3. Zeroing segments took only 0.09 on a calmer host, and it ends once the log is trimmed and uses its segments again.

## The roofline

| stage | the work's floor, estimated | cores at that floor | cores measured |
|---|---|---|---|
| gateways | 0.23 µs a write and 0.15 a read | 0.12 | 3.0 |
| the leader's log | 0.64 µs a write | 0.10 | 2.3 |
| four followers | 0.32 µs a write | 0.19 | 3.0 |
| the stores of five sites | 0.42 µs a write, and 0.15 a read at one site | 0.40 | 5.1 |

Those floors leave out messages. [A message costs about 80 µs](wake-ups.md#the-floor-and-what-is-left) on this machine, so 58,000 writes a second are 4.6 cores.
That is also what a hundredth of the peak takes. The other 9 cores grow with the load, and are eleven times their floor. So the goal needs both parts to be more than halved.

## Each option alone

A temporary build could switch each option while it ran. Each had three runs of 2 s on 300,000 accounts, seven to a cluster. That gives sound counts and medians, but only rough tails.
The stores' flushes fall into some runs and not others, and the first load on a cluster costs over a core more. So compare the cores of the processes that an option changes.
All rows have the gathering for distant sites, which is described below.

| option | all cores, run by run | cores of the processes concerned | a write's p50 | its p99 | a read's p50 |
|---|---|---|---|---|---|
| none | 13.9; 11.5; 11.9 | gateways 2.9 to 3.1; leader 2.3 to 2.5 | 47.8 to 49.0 | 60; 54; 56 | 39.9 to 40.4 |
| **gateways gather for 4 ms instead of 2** (kept) | 10.1; 9.3; 9.7 | gateways 2.1 to 2.3; leader 1.8 to 2.0 | 49.0 to 49.4 | 57; 55; 55 | 41.0 to 41.2 |
| the leader gathers for 4 ms | 12.6; 10.6; 11.8 | leader 2.1 to 2.3 | 49.2 to 50.1 | 71; 82; 67 | 39.9 to 40.3 |
| both do | 10.8; 9.8; 9.9 | leader 1.7 to 1.9 | 50.7 to 51.3 | 59; 70; 59 | 41.2 to 41.4 |
| a gateway hands nothing to other goroutines | 11.2; 10.9; 11.6 | gateways 2.4 to 2.5 | 49.0 to 49.6 | 56; 61; 58 | 40.3 to 40.4 |
| it only evaluates reads and writes replies without that | 13.1; 12.2; 12.4 | gateways 2.9 to 3.1 | 47.7 to 48.4 | 59; 55; 55 | 39.8 to 40.2 |
| a store answers on the connection's goroutine | 13.1; 12.2; 13.8 | its stores 1.9 to 2.3, against 1.8 to 2.0 | 48.2 to 185 | 533; 56; 72 | 39.9 to 329 |
| followers never feed a store at once, and the leader sends large entries without a hand-off | 14.4; 13.1; 11.2 | too noisy to tell | 48.0 to 49.2 | 68; 66; 56 | 40.0 to 40.6 |
| two threads for a follower, and one for its stores | 12.2; 12.2; 11.8 | 9,000 fewer wake-ups, and no clear gain | 47.8 to 48.2 | 55; 58; 56 | 39.8 to 40.1 |
| two to four threads for every process, instead of eight | 12.0; 11.6; 11.4 | gateways 2.7 to 2.8; leader 2.1 | 47.3 to 47.6 | 55; 53; 53 | 39.7 to 39.9 |

**The gateways' gap is the one large lever.** We had expected entries to cost most, since each is synced at five sites. But a gateway's round causes more messages: a batch and a read for each shard, a fetch and an answer for each store, a confirmation, and a write to each client.
So [a busy gateway](../internal/sched/gap.go) now gathers for up to 4 ms, if its leader is far away. The price is 1 to 2 ms on the medians. By arithmetic, a fixed number of clients that each wait for their answer therefore get 2 to 4% fewer.
Light loads keep 2 ms, [as before](wake-ups.md#what-we-changed), since their cores are spare. So does a round that admits new connections, because those have a quota for each round.

The others lost for these reasons:

- **The leader's longer gap** raised the p99 by over 10 ms. We did not find out why.
- **A gateway without hand-offs** gained mostly because its rounds took longer, which is a longer gap again. It would also confine a gateway's rounds to one core.
- **Answering on the connection's goroutine** puts all reads of a store in one line, which fell behind in one run of three.
- **Fewer threads** would change only the demo, and would leave it less room at higher rates.

## Two more designs that lost

**Gathering entries for distant sites** (`0b74c789`). No release waits for the two farthest sites, so the leader sent them their entries only every 10 ms.
As the first load on a cluster, the followers took 3.24, 3.09 and 3.11 cores with it, and 3.44 and 3.65 without; a third run without it took 5.5, for a reason that we do not know.
That is 3% of the whole, at machines that must be large enough to lead anyway. It would have left two copies and their local reads up to 10 ms further behind.

**Huge pages for Go's heaps** (`d0a2e15d`). [They had gained nothing](cpu.md#each-trick-alone) when the heaps were small, and we guessed that they would now.
They took the stores' page faults from 40,000 a second to 2,000. But the servers took 14.3, 13.3 and 13.7 cores with them, and 16.0, 14.4 and 13.5 without, as the host calmed down from one pair to the next.

## Smaller changes that were kept

| change | what it gains alone |
|---|---|
| The balances of merged reads stay packed until they are rendered. | They take 17 bytes an account instead of 192, which had been 38% of a gateway's allocations. We did not time it alone. |
| The write-back table prefetches past a slot's collisions, and to the end of each record. | `Table.Put` takes 0.26 instead of 0.45 µs a transfer in the profile of `BenchmarkTransfers`. The total moved by less than the noise: 2.59 and 2.80 µs, against 2.79 and 2.65. |
| [An empty batch no longer allocates a write-back's size.](bug-empty-batches-allocate.md) | A saturated store allocates about 15% less. |
| The redo log, the ids and a fetch reuse or size their lists. | Those were about a sixth of a saturated store's allocations. We did not time it alone. |

## The result

The rule that was kept ran alternately with the commit before it, `e711c7ed`, which has the smaller changes. Each of three clusters had 500,000 accounts, and took each load for 3 s, and the peak twice.
The host was busy at times. Runs in which it took over three cores away are in brackets.

| run by run | before | with the longer gap (`124a9614`) | goal |
|---|---|---|---|
| the peak: cores | (16.6; 16.4); 13.2; 13.3; 13.0; 13.8 | 11.1; 11.8; 11.7; 11.9; 11.9; (12.9) | 6 |
| thousand writes to sockets and files a second | (42; 38); 53; 55; 53; 56 | 42; 44; 40; 43; 40; (41) | |
| a write's p50, ms | (57.9; 71.4); 49.6; 48.6; 49.1; 48.5 | 50.3; 50.6; 50.7; 50.6; 51.2; (53.4) | |
| its p99 | (128; 136); 60; 58; 59; 56 | 59; 60; 59; 59; 61; (76) | 50 |
| a read's p50 | (43.3; 48.7); 40.5; 40.4; 40.4; 40.1 | 41.5; 41.4; 41.5; 41.4; 41.8; (42.5) | |
| offered 900,000 writes: thousands a second at nyc, which has a third | (75); (146); 160 | 164; 143; (117) | |
| a hundredth of the peak: cores | 8.9; 6.3; 6.5 | 5.7; 6.3; 6.6 | 2 |
| idle | 1.1; 0.9; 1.0 | 1.0; 0.9; 1.0 | 0.4 |

**So it saves about 1.6 cores, or an eighth, and adds 1.7 ms to a write's median.** That is a worse bargain than the first trial had shown, which was 2 cores for 1.1 ms.

The light load came right after the accounts were opened, and the idle sites' stores were still using 1.1 to 3.0 cores. As a later load in the first trial, with the gathering for distant sites, it took 4.2, 3.7 and 4.1.
Nothing that was kept changes that load or an idle cluster.

A last comparison of `8506e0a3` with `de9fae8c`, by `bench/measure` for 20 s on 2 million accounts, was spoilt by the host. The machine's cores waited for it for 200 to 870 s in each run.
Neither version carried the peak in its first two runs, and the old one's first ran out of time. In the third pair the servers took 13.5 and 14.5 cores, and a write's p99 was 272 and 144 ms.
It shows only that **the memory has not changed:** 17.7 to 17.8 GiB before, and 17.3 to 18.0 after.

## What is left

- **Messages** still take over 3 cores. A gateway's shards each send their own batch and read. One of each for the whole gateway, and reads of accounts that the leader answers from its memory, would remove the most.
- **Plain keys with values of over about 130 bytes** are never in a store's cache of records. They are 5% of the peak's reads, and each goes through the segments, the write-back table and often Pebble.
- **A store's write** still takes 2.6 to 2.8 µs by itself. [Its next steps](store-write-path.md#what-is-left) are as they were.
- **Memory** was not worked on, beyond the empty batches. With 2 million accounts the servers had 16.5 GiB at the start of this work, of which the stores had 11.7. The demo gives each store 3 GiB.
- **Cold statements** [still miss their goal](speed-with-postings.md#readers-and-statements). We did not look for a further cause.

Index: speed, in the order of the work | a profile of all five sites at the peak, a longer gap at busy gateways, and ten options that gained less
