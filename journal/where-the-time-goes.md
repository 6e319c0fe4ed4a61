# Where the time goes

## The question
With each process on a machine of its own, at the peak on 40 million accounts, what does a payment wait for, and which machine is the first to be full when the load grows? What do a lost leader and four returning sites wait for?

One machine cannot answer this. Its one disk stands for fifteen, and its cores are shared, so a wait there may be for a neighbour that a real cluster does not have.

## The run
A model ran `676b9934` once, on 21 virtual AMD EPYC machines with the demo's round trips and TLS: five logs of 6 cores, ten stores of 4 cores with `store_memory` at 8 GiB, and six gateways of 6 cores, each with its share of the clients. No answer was wrong, and all 40 million balances were right after each of three trials.

**The accounts and the rates are the full size, but the history is not.** A machine had 24 GB of disk, so a site held 17 GB and not 3 TB, and all of it fitted in memory. The clients pipelined.
Traffic went through tunnels in user space, and the hosts took up to 3.8 cores from a machine. Both count against the figures.

    bench/sample.py run $HOST >$HOST.samples &
    bench/separate record run $HOST a --accounts 40000000 --writes 150000 --reads 600000 --pipeline --day 0 \
        --warmup 10s --duration 400s --burst-at 330s --burst-for 45s
    bench/timetable.py marks.txt a-*.json *.samples

Sites were cut off without a reset, 15 s apart, and killed 5 s later. The other two trials offered 450,000 and then 900,000 writes, and 1.5 and then 3 million reads.

## The table
Latencies are at nyc, den and lax, from when a request was due. With six gateways or four sites, 90% of the machines is all of them, so the tail shows only against the half.

| phase | took | the limit | half; 90%; last, or p50 and p99 | the time went to | the last were last because |
|---|---|---|---|---|---|
| opening 40 million accounts | 80 s | 28 s | gateways: 64; 80; 80 s | the executor ran for 68% and had nothing to do for 29% | lax is furthest from the leader, and got the least while the others sent |
| the peak, 137 s: a write | | 43, 46, 71 ms; p99 71, 74, 95 | 55, 59, 84 ms; p99 103, 103, 124 | of a mean of 64.5 ms: the network 50, the release's excess 5, the gate 0.2, and 9 for gathering and the executor's queue | a slower machine, in part: see below |
| the peak: a read | | 36, 26, 46 ms | 42, 32, 53 ms; p99 83, 64, 87 | the network, and 6 ms | the same |
| the first leader is lost | slowest write 0.64 s | 0.35 s | gateways on time: 0.8; 0.9; 0.9 s | 0.3 s of silence, the election, and slow first releases | nyc is furthest from the new leader |
| the second leader is lost | 1.12 s | 0.4 s | 1.6; 1.7; 1.7 s | the same, but the first releases took 530 ms, against 19 later | waiting for the new leader's links |
| **the third leader is lost** | **11.2 s, and 1.9 million writes over 2 s** | 0.4 s | 16; 21; 21 s | the leader's host took 2.9 of its 6 cores, and its executor was never idle | a slower machine; and nyc's windows stayed small |
| the last follower is lost | dropped after 0.9 s | 0.35 s | hidden in that backlog | | |
| four sites return, after 15 to 60 s away | 24 s; slowest write 1.41 s | 11 s | current: 14; 19; 19 s. Voting: 19; 24; 24 s | the stores of chi took 2.7 of their 4 cores; then 5 s of probation | more work: chi and dal had missed most |
| 300,000 writes and 1.2 million reads, 45 s, led from ash | carried | 36, 68, 90 ms | 65, 101, 123 ms; p99 127, 165, 277 | the executor ran for 74% | one gateway at lax |
| 900,000 writes offered | **488,000 a second** | 1.4 million | up to 21 s behind | **the executor ran for 94%** | |
| 1.5 million reads | carried | | p99 58, 57, 116 ms | the leader's stores took 0.9 cores each | |
| 3 million reads offered | 2.3 million a second | | up to 8 s behind | the leader's host took 2 of its cores just then, so this is a lower bound | a slower machine |

**How the limits were counted.** A write's at the peak is [a bare write](../bench/barewrite/main.go), which ran beside the load; the network alone gives 40, 42 and 68 ms. The other latencies are the network's alone. The executor's roofline is 0.7 µs a write on one core, which gives the opening and the rate.
A failover needs the election timeout of 0.2 s, two round trips for the election and the first entry, and one write. A return needs chi's 4.5 million writes a store at 5.5 µs on four cores, and the probation.

At the peak, each kind of machine used its cores as follows. The kernel's time is mostly sending. The others are the tunnels, and at a gateway also the clients.

| cores | computing | kernel | others | taken by the host | waiting for the disk | idle |
|---|---|---|---|---|---|---|
| the leader's log | 1.31 | 0.58 | 1.49 | 0.09 | 0.06 | 2.28 |
| another log | 0.41 | 0.27 | 0.73 | 0.42 | 0.08 | 4.09 |
| a store of the leader | 0.63 | 0.25 | 0.50 | 0.12 | 0.01 | 2.30 |
| another store | 0.30 | 0.10 | 0.16 | 0.16 | 0.01 | 3.32 |
| a gateway | 0.31 | 0.19 | 0.81 | 0.88 | 0.00 | 3.74 |

## What it says
- **No machine is busy, and one goroutine is.** The executor ran for 54% of the peak, 73% of the burst and 95% at 450,000 writes. That is 3.6, 2.4 and 2.1 µs a write, so much of its cost is for each step and not for each write. It is the only ceiling that we met, at a third of its roofline.
- **At the peak the executor is never idle.** For the other 45% it waits for records. One write in twenty misses the log's memory, so nearly every batch waits for a store.
- **The disk is no part of it.** A sync took 0.7 ms, and the groups of bad seconds that [one shared disk shows](where-writes-wait.md) were absent. The stores, which were the bottleneck of release 1.3.0, take 0.4 and 0.9 cores.
- **The slowest 1% is half the hosts'.** The bare write's p99 was 24 to 28 ms over its median, and ours 40 to 48. Of the worst tenth of a gateway's seconds, 81% had a core or more taken from it or from the leader's path, against 53% of all seconds. In calm seconds our p99 was still 34 ms over the floor.
- **The hard case is a leader with slow cores.** The third election went to sea, which handed over to ash after 2 s, since ash was the site that could go on alone. Its host had been taking half of its cores for a while. It carried 100,000 writes a second for 10 s, beside an idle sea. Nothing looks at a log's cores.
- **The windows are unfair between gateways.** When ash had its cores back and carried 240,000 writes, the window at nyc, which is nearest, fell to 65 KB for five seconds. Its writes waited 11 s, and those of lax 4.6.
- **Busy cores and new connections look like thin links.** A new leader read its links as 2 to 5 MB/s, and its executor waited for them half of the time. At 450,000 writes, a follower's host took three of its cores, and the lead then moved five times in 7 s.
- **A log that has returned is cold for minutes.** It had loaded 30% of the accounts after 150 s, on an idle machine.

**Wrong guesses.** We expected the burst to fail, as it had [last time](peak-on-separate-machines.md) from clients that do not pipeline, and the return to be the worst phase. The burst was carried, and the return took 24 s, because sites that were away for a minute catch up from the log alone.

## The same run after the first changes
A model ran `958bcef6` once more, on new machines of the same sizes, with `min_link_rate` at 250 Mbit/s. It has [the stated minimum for links](min-link-rate.md), [the rules for slow parts](slow-parts.md), [the leader's shorter path](leaders-path.md) and the mended windows. The trials of 900,000 writes and 3 million reads were not repeated.
**No request waited 2 s, against 1.9 million before,** and every answer and balance was right. But the hosts were calmer, and took hardly anything from the last leader, so this run does not show that the changes did that. The limits are those above, except that the bare write took 40, 42 and 68 ms, with a p99 of 52, 53 and 97.

| phase | took | half; 90%; last, or p50 and p99 | the time went to | the last were last because |
|---|---|---|---|---|
| opening | 78 s | gateways: 64; 78; 78 s | not sampled apart | lax again |
| the peak, 131 s: a write | | 58, 53, 77 ms; p99 91, 83, 138 | the executor ran for 47%, and waited for records for 52% | after 86 s the lead left chi for dal, since a process there was kept from running. The slowest write took 0.38 s |
| the peak: a read | | 40, 29, 51 ms; p99 58, 46, 98 | | |
| a follower is lost | slowest write 0.21 s | | | |
| the leader is lost, of four sites | 1.31 s | gateways on time: 1.8; 1.9; 1.9 s | the new leader's first releases | nyc is furthest from it |
| of three | 1.03 s | 1.6; 1.9; 1.9 s | the same | |
| of two | 0.83 s | 0.9; 1.1; 1.1 s | the same | |
| four sites return | 26 s; slowest write 0.45 s | current: 14; 21; 21 s. Voting: 19; 26; 26 s | the stores computed; then the probation | more work: chi had missed most |
| 300,000 writes and 1.2 million reads, led from chi | carried | 77, 80, 110 ms; p99 310, 311, 360 | the executor ran for 81% | the hosts took 0.3 to 0.5 cores from the leader and its stores |

The machines' cores at the peak were within 0.05 of the table above for computing and the kernel. So nothing that we changed shows in the cost.

## The question before the new executor
Did the fixes for lost data raise a write's p99 at the peak, as one shared disk suggested? Which stages are full at a million writes offered? What do a lost leader and a restarted store of the last site wait for, and does the burst with REFs and limits survive a lost leader? One machine has too few cores for the second, and no real TCP over a distance for the third.

A model ran the same trial on 21 new machines, with 8 cores for a log and 6 for a store or a gateway, 8 GiB each of `store_memory` and `log_memory`, BBR, and [the advised settings](../docs/capacity.md#the-network) for TCP.
A lost site was frozen with SIGSTOP, and killed 5 s later. Each loss took the leader. **The two tables are from different machines** of one processor family, whose hosts took up to 3.7 cores. Each row is one run. No answer was wrong, and every balance was right.

## Before the new executor
This is `41dcebf0`, on 40 million accounts. The last three rows added 4 million, and had only four sites.

| phase | took | the limit | half; 90%; last, or p50 and p99 | the time went to | the last were last because |
|---|---|---|---|---|---|
| opening | 93 s | 28 s | gateways: 76; 93; 93 s | not sampled apart | lax is furthest |
| the peak, 120 s: a write | | a bare write to ash: 41, 81, 96 ms; p99 78, 125, 135 | 72, 97, 109 ms; p99 149, 214, 205 | the executor ran for 63%, and waited for records for 37% | the lead moved from ash to dal, which spoils the comparison |
| the peak: a read | | | 40, 54, 68 ms; p99 71, 142, 122 | | |
| the leader is lost, of five, four, three and two sites | slowest write 1.20; 0.55; 0.69; 0.85 s | 0.4 s | gateways on time after the first: 2.0; 2.5; 2.5 s | [TCP's windows](failover-over-tcp.md) | nyc is furthest from the new leader |
| a store of the last site restarts | **not measured** | | | our script started it while the killed process still held the folder's lock, so it exited. Nothing was served until other sites were back | |
| 300,000 writes and 1.2 million reads | carried | | 140, 118, 99 ms; p99 529, 465, 320 | the executor ran for 68% | led from the west coast |
| 900,000 writes offered | **527,000 a second** | 4 million | up to 14 s behind | **the executor ran for 97%** | |
| the burst with REFs and limits | **291,000 a second** | | 1.1 to 1.4 s; slowest 3.1 s | the executor ran for 84%, and waited for the tables for 11% | |
| the leader is lost in it | 374,000 writes over 2 s | none | gateways on time: 6; 21; 21 s | the backlog from before the loss | |

The limit for the rate is now the prototype's 0.24 µs a write. The doubled p99 [did not repeat](what-the-fixes-cost-at-the-peak.md).

## After it
This is `f091145e`, with [the executor's stages](executor-stages.md), [the stages beside it](stages-beside-the-executor.md), [open windows at a failover](failover-over-tcp.md), [the shorter tail](tail-of-writes.md) and [the shorter replay](restart-at-the-last-site.md). Those entries have each change's own gain, and the designs that lost.

| phase | took | the limit | half; 90%; last, or p50 and p99 | the time went to | the last were last because |
|---|---|---|---|---|---|
| opening | 78 s | 28 s | gateways: 77; 78; 78 s | not sampled apart | |
| the peak, 120 s: a write | | a bare write: 73, 52, 71 ms; p99 161, 141, 161 | 84, 63, 84 ms; **p99 618, 509, 602** | the executor ran for 56%, and waited for records for 43% | a slower machine: for 3 s and then 7 s the leader's host took over 3 of its 8 cores, before the lead moved. In a typical second the p99 at nyc was near 105 |
| the peak: a read | | | 48, 32, 47 ms; p99 230, 216, 227 | | the same |
| the leader is lost, of five, four, three and two sites | slowest write **0.66; 0.47; 0.50; 0.76 s** | 0.4 s | gateways on time after the first: 0.6; 0.8; 0.8 s | the silence and the election; with two sites, the 0.5 s before a drop | |
| a store of the last site restarts | slowest write **2.37 s**, and 52,000 over 2 s; **slowest read 10 s** | | writes on time: 4.0; 4.4; 4.4 s | the replay. Reads then ran at a tenth of their rate for 8 s, probably while the store's table filled | |
| four sites return | 37 s; slowest write 0.54 s | 11 s | current: 21; 29; 34 s. Voting: 26; 37; 37 s | the stores computed, on 1.8 of 6 cores | more work: chi had missed most |
| 300,000 writes and 1.2 million reads | carried | | 126, 87, 73 ms; p99 443, 340, 349 | the executor ran for 70% | led from the west coast |
| the burst with REFs and limits on all 40 million accounts, in a new cluster | carried; slowest write 0.54 s | | 79, 82, 107 ms; p99 503, 441, 406 | the executor ran for 82%, and the leader had 1.7 idle cores | |
| **the leader is lost in it** | **244,000 a second; 2.7 million writes over 2 s,** and up to 6.2 | none | gateways on time: 24; 26; 26 s | a backlog that grew until the load ended | a slower machine: dal's host took a core |
| that burst on 4 million further accounts, led from dal | **184,000 a second;** up to 19 s behind | | | the leader took 21 µs a write, against 12 in the first table | see below |

| cores at the peak, before; after | computing | kernel | others | taken by the host | waiting for the disk | idle |
|---|---|---|---|---|---|---|
| the leader's log | 1.80; 1.97 | 0.69; 0.70 | 1.44; 1.47 | 0.64; 0.90 | 0.10; 0.10 | 3.12; 2.72 |
| another log | 0.39; 0.52 | 0.32; 0.41 | 0.63; 0.71 | 0.93; 1.02 | 0.09; 0.11 | 5.59; 5.19 |
| a store of the leader | 0.66; 0.72 | 0.25; 0.26 | 0.46; 0.42 | 0.42; 0.10 | 0.02; 0.01 | 4.09; 4.40 |
| another store | 0.34; 0.40 | 0.12; 0.14 | 0.19; 0.15 | 0.44; 0.28 | 0.02; 0.01 | 4.94; 5.05 |
| a gateway | 0.33; 0.40 | 0.17; 0.23 | 0.74; 0.90 | 0.74; 0.79 | 0.00; 0.00 | 3.97; 3.55 |

**The last row of the trial is worse than before, and we have not shown why.** Expanding an entry took twice as long there too, which points to dal's host. But the wider records of those accounts also spilled from the tables' slots, and [tables are now widened later](stages-beside-the-executor.md). The former code did not run that case on those machines.

### Against release 1.4.0, on the same machines
`d7baeb65` and `f091145e` ran in turn, each on a new cluster of 4 million accounts, for 16 to 30 s. There were two pairs of the first three rows, and one of the last.

| | 1.4.0 | now |
|---|---|---|
| thousand writes a second, of a million offered | 332; 359 | **436; 473** |
| a write's p99 at the peak above the bare write's, at nyc, den and lax, in the pair in which the lead stayed | 29, 28, 37 ms | **12, 14, 12 ms** |
| the same for the median | 11, 12, 12 ms | 9, 9, 8 ms |
| the burst with REFs and limits, with no fault | 284,000 a second; 642,000 over 2 s | carried; slowest write 0.66 s |

In that calm pair the writes' own p99 was 81, 94 and 122 ms, and then 80, 85 and 108. So about half of the gain in the second row is a slower bare write. In the other pair the lead moved in both runs, and the p99 was 187 to 303 ms, and then 137 to 151.

On one 32-core machine, `bench/executor` gave the executor 1.66, 1.57 and 1.60 µs a write in 1.4.0, and 1.08, 1.09 and 1.54 now, in alternate runs. That is 595,000 to 628,000 writes a second, against 753,000, 755,000 and 532,000. The host kept the cores of the last run waiting for 37 s.

### A run in between
`2c0a73d3` ran on faster processors, with 4 million accounts. It carried only 470,000 writes a second, although its benchmark had halved: nearly every real command was parked, and the benchmark parked none. That run cost a quarter of an hour, and found two faults that one machine had hidden.
Its four lost leaders cost 0.42, 0.43, 0.59 and 1.09 s, the last on a host that took 3.2 cores. It carried the burst with REFs and limits through the leader's loss, with a slowest write of 0.66 s. A store's restart cost 2.27 s.

## What stands in the way

| | must | measured | what stands in the way |
|---|---|---|---|
| the executor's time for a write | 1.0 µs | **1.08** in real processes, and 0.53 in its benchmark | [parking](executor-stages.md#what-stands-in-the-way), which visits most commands twice |
| most writes a second | 800,000 | **436,000 to 473,000** | The leader's cores. It takes 9 µs a write, and the tunnels 1.4 of its 8 cores, so 800,000 would need more than the machine. The stages moved work off the executor, and added a fifth to the total. We did not try a larger leader |
| payments over 2 s, when the leader is lost in the burst with REFs and limits | none | none on faster processors with 4 million accounts; **2.7 million** at full size | The same. That burst takes 82% of the executor, so a leader that loses one core cannot carry it, and the lead stayed there |
| the slowest payment at a lost leader | 0.8 s | 0.47 to 0.76 s; **once 1.09** | A starved successor. With two sites, the 0.5 s before a drop |
| the pause after a store's restart | 2 s | **2.3 to 2.4 s** from the kill; 1.3 to 2.3 from its start on one machine | the replay, of 1.3 to 1.7 s. Reads need 10 s more with 40 million accounts |
| a cold leader's share of the peak | all | all with the target's filters; **49 to 100%** in a restart at ten times memory | [a disk read for one id in three](warming.md), on one shared disk. It was not run on separate machines |
| a write's p99 above the bare write's | 20 ms | 12 to 14 in one calm run; **about 400** on a host that took three cores | Stolen cores, and the seconds until the lead leaves them |

Index: speed, in the order of the work | the main job on separate machines, phase by phase, beside the limit
