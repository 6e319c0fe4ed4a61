# The peak and the burst from ordinary clients, on separate machines

## The question
On separate machines, at the peak from clients that do not pipeline, over TLS and with the demo's distances, is a write's p99 within 25 ms of the floor? It was 57 to 96 ms over it.
Does the cluster carry the burst of 300,000 writes and 900,000 reads a second, and how slow is the slowest payment if the leader's site is lost in it? Is it on time again within 15 s of a total outage of 30 s?

One machine of 32 cores cannot answer this, since it [stops at 299,000 requests a second](rounds.md#why-one-machine-stopped-at-270000) from such clients.

## The answers
**Every goal for latency was missed, and no answer was wrong.** The machines' hosts were busy, so the runs do not show what calm machines would give.

| | goal | measured |
|---|---|---|
| a write's p99 at the peak, over the floor, on 40 million accounts | 25 ms | **74 to 97 ms.** A bare write, without Holdout, had 51 to 56 at the same time |
| the same on 4 million accounts, in three runs at the worst entry point | 25 ms | **64, 64 and 87 ms.** Release 1.1.0 had 151, 149 and 1,214 |
| the burst | carried | **No.** It carried 266,000 writes a second before the first fault, and writes were up to 12 s behind |
| the slowest payment when the leader's site is lost in the burst | 0.5 s | **12 to 25 s,** nearly all of it the backlog. Writes paused for 0.5 to 0.9 s |
| the same at the peak, with four, three and two sites | 0.5, 0.5 and 0.8 s | **0.87, 0.93 and 0.91 s** |
| back to normal after 30 s with all sites cut off | 15 s | writes after 11 s, and **reads after 19 s** |
| the same with all sites killed | 15 s | **21 s** |

## The machines
They were virtual machines on AMD EPYC processors (family 25), with 4 GiB for each core, ext4, and [the advised settings](../docs/capacity.md) for TCP. The round trips were [the demo's](../docs/demo.md).
All traffic went through tunnels in user space, which took about two cores of the leader's machine.

| | machines | cores each |
|---|---|---|
| logs | 5 | 8 |
| stores, two at each site | 10 | 6, but 4 at ash and sea |
| gateways, each with its share of the clients | 9, 12 or 24 | 8 |

**The hosts often took 1 to 2.5 cores from a machine, and at times 4.** Which machines they took from changed from minute to minute, so we replaced none.

## The commands
[`bench/separate`](../bench/separate) describes its table of machines. Add the round trips with `tc netem`. We cut sites off by dropping their packets, and killed or froze them with SIGKILL and SIGSTOP.

    bench/separate init run
    bench/separate start run $HOST /var/lib/holdout/trial
    bench/separate record run $HOST peak --accounts 40000000 --writes 150000 --reads 600000 \
        --day 0 --backoff 0 --connections 4500 --warmup 20s --duration 120s
    holdout trial judge peak-*.json

`bench/costs 10` ran on every machine. The control is [`bench/barewrite`](../bench/barewrite/main.go). It sends one small message from each gateway's machine to the leader's, and from there to a majority that syncs it.
It ran beside the load, so it met the same busy cores and tunnels. Latencies below are in ms over the floor, which for writes is 40, 42 and 68 ms at nyc, den and lax.

## The peak on 40 million accounts
Both runs used `8506e0a3`, with 4 GiB for each of `store_memory` and `log_memory`. Both passed their audits. Each cell has nyc, den and lax.

| gateways, and connections to each | for | write p50 | write p99 | bare write p50 | bare write p99 | read p99 |
|---|---|---|---|---|---|---|
| 9; 9,000 | 60 s | 37, 29, 20 | **1,118, 76, 52** | 8, 6, 6 | 48, 24, 24 | **17,970, 2,579, 3,946** |
| 24; 4,500 | 120 s | 33, 34, 32 | **84, 97, 74** | 19, 20, 19 | 54, 56, 51 | **1,441, 2,274, 1,617** |

The first run had as many gateways as the one that gave 57 to 96. Here they were too few: their machines were 70 to 80% busy, one lost half of its cores, and a million requests were never sent.
That run also began with only three sites voting, for a reason given [below](#what-else-we-found). In the second, 46,000 requests timed out and were sent again.

## Against release 1.1.0
`8506e0a3` and 1.1.0 ran alternately under the same generator, each on a new cluster with 12 gateways of 9,000 connections, for 30 s. They had only 4 million accounts, because opening and auditing 40 million takes three minutes.
The figures are for the worst entry point. The first pair warmed up for 12 s, which was too short for the reads to catch up after the TLS handshakes, and the others for 25 s.

| run by run | 1.1.0 | `8506e0a3` |
|---|---|---|
| write p50 | 42; 38; 46 | 22; 20; 28 |
| write p99 | 151; 149; 1,214 | 64; 64; 87 |
| read p99 | 1,608; 11,572; 11,359 | 2,674; 108; 1,179 |
| bare write p50 | 11; 7; 13 | 7; 7; 11 |
| bare write p99 | 37; 30; 37 | 25; 26; 36 |
| a write's mean by `holdout_gateway_wait_seconds`, at all gateways | 31.7; 31.7; 39.7 | 12.7; 12.6; 21.9 |
| a bare write's mean | 10.8; 8.1; 14.4 | 7.2; 7.0; 12.1 |
| **the difference, which is what the servers add** | **20.9; 23.6; 25.3** | **5.5; 5.6; 9.8** |

The hosts were a little busier for 1.1.0 each time. All balances were right in all six runs.
The second run of `8506e0a3` was nevertheless judged to have lost writes, through our own mistake. We deleted its cluster before one share had finished its last checks, and that share later read its counter from the next, empty cluster.

## The roofline, and where the time goes
On quiet machines a write needs the floor and one sync, which is under 1 ms. On these, the bare write is the roofline, and **its p99 alone used up the goal of 25 ms in every run.** For the calmest runs, a typical write was 19 ms over the floor:

| part | ms | how we know |
|---|---|---|
| the tunnels, the hosts and one sync | 7 | the bare write's mean |
| the gateway's rounds, the leader and the followers | 5.5 | the gateways' mean, less the bare write's |
| between the gateway's clock and the client's | about 6 | the clients' median, less the gateways' mean. It includes the generator's own delays, on machines that were 55 to 70% busy |

A request cost a gateway 42 µs at 62,500 a second. One read and one write system call were 45% of that, and no other function had over 2.1%. So with a socket call for each request, a gateway is within a factor of 2.2 of its roofline.
The leader took 2.5 cores, of which executing was under 0.4. Neither profile showed a small fix, so we changed no server. The designs tried for the gateway are in [rounds](rounds.md) and [gateway-cores](gateway-cores.md).

## The burst
This run used `9ec0f5c6`, with `store_memory` at 8 GiB, 40 million accounts, and 24 gateways of 8,000 connections. The load began at its full rate, and lasted 170 s rather than the target's ten minutes.

    bench/separate record run $HOST burst --accounts 40000000 --writes 300000 --reads 900000 \
        --day 0 --backoff 0 --connections 8000 --warmup 20s --duration 150s

| from | writes/s | reads/s | longest pause of writes at the loss | slowest write just before it | and around it |
|---|---|---|---|---|---|
| the start | 296,000 | 812,000 | | | |
| 20 s | 266,000 | 938,000 | | | |
| 67 s: the leader, chi, is cut off | 290,000 | 894,000 | 0.54 s | 11.5 s | 11.7 s |
| 92 s: the leader, dal | 317,000 | 864,000 | 0.92 s | 14.2 s | 14.4 s |
| 117 s: the leader, sjc | 229,000 | 570,000 | 0.86 s | 21.2 s | 25.3 s |
| 142 s: the last follower, ash | 315,000 | 312,000 | 1.45 s | 19.7 s | 19.3 s |

A cut took up to 0.3 s to reach all machines. The slowest write of the run took 44 s, and 28 million requests were never sent. At the last site writes also paused once for 2.7 s.

That pause came in the load's last three seconds, and stopped reads too, at all 24 gateways. It ended in the very second in which we compressed the logs on every machine, so our own collection may have stalled the last site's disks.
Those logs show no election, and no gateway lost the leader during it, so the log's process was still answering. We recorded no disk latencies, so the cause is not established.

**Nothing was wrong, but the audit is incomplete.** All 24 shares read back every balance. Six shares at nyc then gave up on looking up their ids, after being refused for three minutes by the overloaded last site. So the trial's verdict on durability is "undecided".

**The lead moved five times in 26 s without any fault,** and most of the writes' backlog arose in that time, though [not all at the moves](bug-lead-goes-round.md#wrong-guesses). Three moves gave links that were "cut, slow or thin" as their reason. Status showed links between sites as too thin, at 130 to 320 Mbit/s, and said "can lose 0".
The log needs about 270 Mbit/s at this rate, and we did not measure the tunnels independently, so some may really have been that thin. But the moves did not help: twice the new leader gave the same reason within 1.5 s.
Once chi kept the lead, it carried 307,000 writes a second for 13 s, on 3.6 cores. That was too little to work the backlog off.

## Outages and lost leaders at the peak
Both runs had 24 gateways, and clients that time out after 1 s, retry at once and give up after 4 s (`--give-up 4s`). They never give up on a write that may have taken effect. Both kept all five promises, and passed their audits.
"Normal" means that every gateway's p99 for a second is about what it is without a fault, which on these machines is well over the goal.

| | all sites are cut off for 30 s | all sites' processes are killed for 30 s |
|---|---|---|
| the cluster | `8506e0a3`, five sites, 40 million accounts | `9ec0f5c6`, four sites, 4 million accounts |
| the first writes after the end | 2 s | 2 s, but only a trickle until 7 s |
| writes are normal | 11 s | 21 s; 16 s at the middle gateway |
| reads are normal | under 1 s after 19 s, as the run ended; 12 s at the middle gateway | 21 s; 15 s at the middle gateway |

In the first, the lead moved away and back 14 s after the outage, again for thin links, and a write's p99 was 0.7 s for two seconds. Its reads were already 4 s behind when the outage began.

The second went on to freeze the leader's site three times. Its gateways' machines were also still looking up the burst's ids.

| sites before the loss | a new leader after | longest pause of writes | slowest write | slowest read | slowest write just before |
|---|---|---|---|---|---|
| 4 | 0.2 s | 0.56 s | **0.87 s** | 1.52 s | 0.39 s |
| 3 | 0.4 s | 0.70 s | **0.93 s** | 0.61 s | 0.22 s |
| 2 | 0.4 s | 0.72 s | **0.91 s** | 1.96 s | 0.27 s |

## What else we found
Only the first of these has a test, and a partial fix.

- **The lead can go round in circles when all links seem thin,** as in the burst. [Its own entry](bug-lead-goes-round.md) goes through each move. The demo's links cannot show it, since TCP does not see their delay.
- **A store of 4 GiB does not keep up with the peak's reads on 20 million accounts.** After one to two minutes, the leader's stores went from about 2 cores to 4, and reads fell 1 to 4 s behind. In a profile taken just after the outage, seeks in Pebble had 28% and compactions 24%.
  With 8 GiB, the same machines took the burst on 2 cores. That was also a later commit, with a fix to the block cache, so we cannot say which change helped.
- **Opening 40 million accounts at once outran the stores of the slower sites.** In both runs with 4 GiB, three of the five sites were voted out for having a hole, and came back after 25 s to 2 minutes. With 8 GiB and the later commit, none was.
- **Bulk lookups are not shared fairly between gateways.** In the burst's audit, the gateways furthest from the leader were starved, while the others finished.

## Wrong guesses
- That nine gateways would carry the peak, as they had before. A request cost more on these machines.
- That doubling the gateways would lower the p99. Their machines were then only 40% busy, but the bare write's median rose from 11 to 19 ms. The hosts had become busier, and our own added machines and packets may have had a part in that.
- That the control was harmless. While chi was cut off, it queued a write every 50 ms at each gateway, and they all arrived together, just before the last run. It now keeps at most 200 under way.

Index: speed, in the order of the work | the peak, the burst, lost sites and a total outage, from ordinary clients over TLS
