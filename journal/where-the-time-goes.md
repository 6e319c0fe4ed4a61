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

## The same run after the changes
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

## What stands in the way
- **The rate is a third of its limit.** The executor takes 1.8 µs a write, with [a flat profile](leaders-path.md). Only a new design for it would reach twice the roofline.
- **A lost leader costs two to three times its limit.** The pause is the new leader's connections, which start slowly just when they have the backlog to carry. That is inferred from its first releases, and no trace of TCP has confirmed it.
- **The executor still waits for records for half of the peak.** About one write in twenty needs a store, and holds up its batch.
- **A typical write and a return are within about twice their limits:** 1.1 to 1.5 times for the write, and 2.4 for the return.

Index: speed, in the order of the work | the main job on separate machines, phase by phase, beside the limit
