# The stages beside the executor

## The problem

[The executor](write-ceiling.md) was the only ceiling that a trial had met. Once it is faster, some other goroutine, window or machine is next. The aim was to make each good for 1.2 million writes a second of the usual mix.

**The single goroutines and the windows now have about that much room. The leader's machine does not.** Its eight cores, of which tunnels and the host take about two, end it below 800,000 by extrapolation.
**So the aim of cutting the leader's CPU was missed.** A later trial, with these changes and the new executor's first form, carried 470,000 writes a second, and the leader took 7.8 µs for each: see [the last section](#what-stands-in-the-way).
The room of the goroutines is calculated from their times, since no run has reached 1.2 million.

## Where the time went

These are the CPU profiles of 41dcebf0 on [separate machines](where-the-time-goes.md), with Zen 3 cores, 40 million accounts and two stores a site, in µs for each write of the cluster.
The usual mix ran at 527,000 writes a second, and the burst with REFs and limits at 291,000.

| stage | goroutines before | usual mix | REFs and limits | now |
|---|---|---|---|---|
| the executor | one | 1.7 | 2.7 | see its own entry |
| reading and decoding batches | one for each gateway | 0.67 | | the same |
| listing them, and looking up their records | four for each gateway | 1.27 | 2.2 | the same |
| expanding an entry | a feed's, or that of the memory | 0.54 | 1.05 | up to three for each of those |
| applying it to the resident tables | that of the memory | 0.79 | 1.24 | the same, without the expanding |
| sending to followers and stores | one for each connection | 0.57 | 1.8, with the reads | three system calls for a full entry, instead of seventeen |
| **the leader's process** | | **6.3** | 12.3, with the reads | |
| the tunnels on its machine | | 1.4 | | |
| a store's applier | one | 0.96, with 0.30 for unfolding | 1.6 | unfolding on up to three |
| a store's writer | one | 0.69 | 1.5 | up to three, and two more that sort |

1.2 million writes a second leave 0.83 µs to one goroutine. A follower's memory took 1.04 µs, since nobody else expands for it, and a store's applier 0.96.
The resident tables alone are still close to that limit, and with REFs and limits they end near 800,000.

## The burst was late because the tables were widened

In the trial of the burst, writes were up to 3 s late without any fault. The leader carried over 300,000 a second until its memory began to grow. It then carried 189,000 to 276,000 for seven seconds, and waited for the resident tables for a third of that time.

About one record in twenty that was written had outgrown its slot. Once one in 256 has, a table is copied into wider slots, and all 256 tables reach that point together.
They took turns, but each key that was written paid for copying 24 slots. A slot takes about 90 ns there, two thirds of it to get the pages. So the turns were twelve times as fast as the spills required, and made a write three times as slow.

Each large table now has a threshold of its own, for growing, for shrinking and for widening (674be336). So tables are copied exactly as fast as the need arises. Before its turn a table is widened only at 2 slots for each write.
In `TestAFewLongerRecordsWidenTheTablesSlowly`, 50,000 writes copy 186,000 slots, against 1,139,000 before. The longest stall of `BenchmarkGrowth` was 95 ms against 205 while growing, and 212 against 196 while widening, in one run each.

The later trial carried the burst through the loss of its leader, and the slowest write took 0.70 s. Its executor never waited for the tables. But it also had a faster executor, and we did not check whether any table was widened in it.

**The cost** is that spilled records stay for longer, in a map on the heap, where each takes 64 bytes more. At worst that is one record in 32.
**What remains:** if nearly every record that is written outgrows its slot at once, each must still pay for 23 slots. By these figures a leader would then carry about 170,000 writes a second, until 40 million accounts have been copied after 7 s.
Copying on another goroutine would end that, and needs a log of the slots that change meanwhile. It was not built.

## What was changed

| change | commit | its own gain |
|---|---|---|
| Entries of 32 KiB and more are expanded or unfolded two ahead, by `sched.Ahead` | c5081ee0 | the memory's goroutine with one store: 4.6 to 5.2 s in 6 s before, and 2.3 to 2.8 now |
| A store fills its archives beside its lists, writes its files beside its batch, and sorts ahead | the same | its writer: 4.6 to 5.2 s in 6 s before, and 1.8 to 2.2 now |
| A key is searched once, and the slot is passed on as a hint. Counters that change have cache lines of their own | 2b781ce5 | about 4% of listing, and nothing for applying, which is within the noise |
| TLS records go to the kernel 240 KiB at a time. Each of 16 KiB had been a system call, and a packet of its own | 86f178f0 | `BenchmarkLargeWrites`: 236, 259 and 252 µs for 240 KiB, against 324, 325 and 298. What the tunnels save was not measured |
| An entry is expanded in reused memory, and then copied. With REFs, the guess of its size had been too small | 22b656d5 | growing and clearing had been a quarter of expanding with REFs; not measured alone |

The first two were measured with one site and **one** store, which so has the work of twice the rate. 41dcebf0 and 0676317e ran alternately on a quiet 32-core Zen 3 machine, with 4 million accounts and 750,000 writes offered.
The latter also had the two designs that lost first, and still had the former executor.

| run by run | before | now |
|---|---|---|
| thousand writes a second | 489; 650; 694 | 631; 700; 720 |
| the slowest second | 35; 553; 376 | 576; 635; 657 |
| seconds that the executor waited for the store or the tables | 0.78; 0.05; 0.35 | 0; 0; 0 |

A store that keeps up gets one entry in each message, and unfolds it in place. It works ahead only once entries pile up, and small entries never start a goroutine. So the peak pays for no hand-off, except three for each segment that a store writes.

## What lost

| design | commit | why it lost |
|---|---|---|
| A second goroutine overwrites the accounts of a large entry, while the first writes its ids | 0676317e | The first then took 2.0 to 2.2 s instead of 2.4 to 2.7, and the second 1.3 to 1.5. That is 15% less time for 35% more CPU, on the machine whose CPU is the limit |
| Three goroutines share the writes to a store's table | the same | That step took 0.8 s instead of 1.3, but unfolding took 3.0 to 3.5 instead of 2.0. We infer that the sharers had taken the reused records into other cores' caches |
| Prefetch instructions, between the other work | 7841e75f | Alone, a line took 5 ns instead of 7.4. In the tables no gain could be told from the noise, which was 15% |
| At most three goroutines list batches, and the executor has a thread of high priority | 52c2527d | The later trial's executor was off its core for 27% of the time. With a log and two stores on eight Zen 3 cores, neither change showed: 646, 628 and 776 thousand writes a second as it is, and 429 on a busy host; 627, 749 and 669 with the limit; 607, 751 and 680 with both. Those cores were nine tenths full, so this does not rule out a gain where some are idle |
| Loading the tables' headers first | not kept | Likewise |
| A larger table takes over the pages of an outgrown one | 4d44192c | Widening 40 million accounts took 4.6 s against 4.3. We had guessed that all fresh pages are slow, but only those that the process adds seem to be |

## The windows

None was changed. The log takes about 90 bytes for a write, so 1.2 million a second are 108 MB/s. The rows are calculated for a round trip of 70 ms and a sync of 10.

| window | size | needed |
|---|---|---|
| Raft's bytes in flight to a follower | 16 MiB | 8.6 MB |
| what a voter may lack before entries are kept small, at the default `min_link_rate` | 15.6 MB | 8.6 MB |
| unreleased entries and their replies | 32 MiB | about 10 MB |
| a TCP socket's buffers | 32 MiB with [the manual's settings](../docs/capacity.md#the-network) | 7.6 MB. Linux's default of 4 MiB ends near 600,000 writes |
| a shard's commands in flight, with twelve shards | 98,304 | 17,000 |
| the overlay, for 150 ms | 384 MiB | 66 MB |
| the load generator's commands in flight, on each of six machines | 65,536 | 34,000 |

The gateways' budgets of bytes a second no longer exist for ordinary writes. Their windows follow the latency, and keep 100 ms of work queued at the leader.
`holdout-lab trial record` took 0.44 cores and 260 MB for about 170,000 writes a second with REFs and limits, which was all that a cluster on the same four cores carried.
That is a sixth of a million. In the trial a gateway's machine was over half idle.

## What stands in the way

800,000 writes a second on that machine need the leader's process at about 6 µs for a write. These are its parts in the later trial, of 2c0a73d3 with 4 million accounts, whose leader had Zen 5 cores.

| part | µs |
|---|---|
| the executor, and the goroutines that encode for it | 1.75 |
| listing, with lookups in the resident tables and the new executor's links | 2.05 |
| applying to the resident tables | 0.8 |
| reading and decoding | 0.7 |
| sending, of which a third is encryption | 0.65 |
| expanding and cutting | 0.55 |
| writing the log, and preparing its files | 0.55 |
| the collector, the scheduler and the rest | 0.75 |

The stages of this entry so cost about as much there as before. Most of the changes spread work over goroutines, and the small savings do not show between two trials on different hosts.
No single function outside the kernel has over 5%. Encoding an entry once for all followers would save under 1%, and readers that take the tables' lock once instead of three times 1 to 3%. Neither was built.
A larger step would be for the leader to fill its tables from the executor's overlay, and so not to expand its own entries.

Index: speed, in the order of the work | the stages that come after the executor: expanding, the resident tables, a store's applier and writer, and the windows
