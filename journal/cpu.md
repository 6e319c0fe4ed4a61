# Where the CPU goes

## The problem
We aimed at 11 cores for the servers at the pipelined peak, 1.5 at a hundredth of it, 0.3 when idle, and a million writes a second.
We had 16.5 to 17 at the peak, up to 9 at a hundredth, about 1 idle, and at most 500,000 writes. **All four aims are still missed.** Two of them are nearer.

Three kinds of virtual AMD EPYC machine appear below. *Quiet* has 32 cores and ran nothing else, though its host did. *Shared* has 32 cores and other work.
*Small* has 8 cores and ran nothing else, with `GOMAXPROCS=8`; its latencies were too noisy to use. Each variant was a switch in a build that was not kept.

    PROFILE=DIR bench/measure --pipeline --day 0 --accounts 2000000 --writes 150000 --reads 600000 --duration 25s

## The stores
**A quarter of their time went to compactions that we had not asked for.** We had set Pebble to [merge after twelve flushes](account-storage.md), and believed that it did.
Its event log showed a merge of the whole database after every flush, for "tombstone density": each flush holds the deletions of settled holds and confirmed replies.
`BenchmarkPeak` deletes nothing, so it never showed this. That kind of compaction is now off, and a test keeps it so.

Pebble skips it where the level below is over forty times the flush, so a large store gains less, and perhaps nothing. We measured only up to 4 million accounts.
The price is that deleted keys keep their disk, and slow a `SCAN`, until the next ordinary merge.

**A quarter of the leader's stores' time was our own code waiting for memory**, one key after another: each of eight layers denying a new id, a version joining
its chain, and the writer reading a layer in sorted order. [These loads now come in batches](../internal/store/db/prefetch.go), as the cache's already did.
Shared, side by side, one run (`go test ./internal/store/db -run - -bench Peak -benchtime 1x -accounts 4000000 -seconds 10`):

| | before | after |
|---|---|---|
| a write at the pace of the peak | 3.1 µs | 2.7 µs |
| a write while catching up | 1.7 µs | 1.2 µs |

With both changes the ten stores take 5.1 to 5.8 cores at the peak, against 6.9 to 7.3 at `5e3d1a8`. [The earlier comparisons](earlier-comparisons.md#saving-cpu) have the runs.
Their largest item is now Pebble's skiplist, at about an eighth, which we cannot batch from outside.

The logs and gateways have no large item of ours. At a quarter of the peak, half of a log's time and two fifths of a gateway's were system calls and Go's scheduler.
That is the cost of messages, and fewer messages mean [longer waits](#low-load).

## The executor
A third of the executing goroutine's time went to preparing batches: taking the stores' answers, finding what is lacking, and asking for it.

| design | outcome |
|---|---|
| Run batches that share no key side by side. | Not built. A fifth of credits go to ten merchants, so nearly any two batches share a key. |
| Run each transfer ahead of time, and only validate it in order. | Not built. Validating and recording need the same table lookups that make up most of executing, and the transfers to merchants would run twice. |
| A prefetching goroutine that runs freely. | Not built. It needs an overlay that is read while it changes, and the sequencer's tests would no longer be deterministic. |
| **Fork and join within a step** (`overlap.go`). | Kept, until [lookups moved to the connections](parking.md#the-sequencers-goroutine). Nothing that the halves share changes while they run, so there is no lock, and the order of execution is as it was. |

It forks only when over 32 KiB of batches are ready, so a leader that keeps up seldom wakes the second core. Writes a second, offered more than it can take, on a million accounts with hot merchants:

| | without | with |
|---|---|---|
| quiet, five sites, 5 s at 750,000; the same build, with the fork always first | 268,000; 304,000; 305,000 | 381,000; 378,000; 391,000 |
| shared, one site, 19 s at 600,000; *without* also lacks the stores' changes | 437,000; 354,000 | 575,000; 447,000 |
| small, `BenchmarkTransfers`, the sequencer's ns for a transfer | 1,390 to 1,600 | 1,160 to 1,210 |

The first row's runs are short, and include the start. **Our first two versions overlapped only a half to two thirds of the work.** One went on to execute serially what it had just prepared, and so left
nothing for the next step. The other declined to fork whenever the first batch of some stream had not yet fetched, which under a backlog is usual.

A write now takes the executing goroutine about 2.2 µs on the shared machine, and a million a second would need 1. Executing alone is 1.1. That is the limit of this design.

## Each trick alone
The servers' cores, in three runs each, or two when idle.

| trick | where | with | without | |
|---|---|---|---|---|
| raw socket calls | small, idle | 0.71 to 0.77 | 1.17 to 1.18 | kept |
| | small, a hundredth | 2.9 to 3.0 | 3.1 to 3.2 | |
| | small, one site, 100,000 writes and 400,000 reads | 3.3 to 3.4 | 3.3 to 3.5 | |
| a raw call for the clock | small, idle | 0.71 to 0.77 | 1.04 | kept |
| the gateways' ballast; their cores | small, one site, as above | 1.30 to 1.34 | 1.44 to 1.59 | kept |
| the logs' ballast; their cores | quiet, the peak | 4.35; 4.59; 3.76 | 4.84; 4.73; 3.78 | kept, narrowly: it costs about 1 GiB in all, and gained nothing at 40,000 writes |
| short time slices | small, a hundredth | 2.9 to 3.0 | 2.9 to 3.0 | kept: they cost next to nothing, and are [for latency](tail-waits.md#waiting-for-a-core) |
| the link simulator's alarms | small, a hundredth | 2.9 to 3.0 | 3.1 to 3.6 | kept: they are [for precision](link-simulator.md#precision), and cost the simulator 0.1 cores |

The demo's thread counts had been [measured alone](request-path.md#the-cost-of-a-message), and so had [the stores' eight threads](stalls.md), though in one run, which we did not repeat.
We expected to delete some of these, and deleted none. Two new tricks gained nothing, and were not kept:

- *Huge pages for Go's heap*: 3.31 to 3.35 cores against 3.33 to 3.41 (small, one site).
- *Profile-guided optimization*: 4.12 and 4.13 cores against 4.01 to 4.17 (small, 40,000 writes). It cannot shorten a wait for memory or a system call.

## Low load
At low load nearly all the time goes to waking threads, so it depends on the machine: a hundredth of the peak takes 3 cores on the small one, and 6 on the quiet one.
There are two ways to wake fewer, and both cost latency.

| at a hundredth of the peak | cores, small | cores, quiet | write p50 over the floor, quiet | write p99 |
|---|---|---|---|---|
| **gaps of 0.5 ms between flushes and between entries** (kept) | 2.9 to 3.0 | 5.7 to 6.3 | 4.9 to 6.3 ms | 8.5 to 13.2 ms |
| gaps of 2 ms | 2.5 to 2.7 | | | |
| gaps of 4 ms, between confirmation rounds too | 1.7 to 2.1 | 2.8 to 4.0 | 8.8 to 10.4 ms | 13.4 to 17.7 ms |
| two threads for each process | 2.6 to 2.7 | | | |
| one thread | 2.1 to 2.2 | | | |

Long gaps halve the CPU, still miss the aim, and add 4 to 5 ms to every transfer. The machines are bought for the peak, so at a hundredth of it their cores are spare, and the latency is what a client sees.
With one thread, a script or a compaction would hold up the heartbeats of its process.

Idle, the small machine takes 0.74 to 0.79 cores for 21 processes. An empty entry every 100 ms instead of every 25 gave 0.50 to 0.61. We kept 25: in an idle cluster those entries are what
exercises each log's disk, and the aim would still be missed. Most of the rest is the pulses, heartbeats and reports that detect failures.

Index: speed, in the order of the work | compactions that nobody asked for, a second core for the executor, and each trick measured alone
