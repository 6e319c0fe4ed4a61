# Keeping the others' p99 beside one bad client

[Windows of bytes](one-flow-control.md) have since replaced the budgets.

## The problem

After [the prices](costs.md) and [the second attack](second-attack.md), nobody waited for many seconds any more. But the `neighbour` drill asks for a p99 within floor + 50 ms,
and met that beside only 19 of its 37 attacks. The visitor waited 2.5 s beside WATCHes of 10,000 keys. Two variants missed even before their first attack, and we knew none of the causes.

An attack lasts 10 s, so one stall of 150 ms is enough to miss. A single p99 cannot tell that from a steady delay. So we printed the worst latency of each half second at each entry point,
and the pauses of the drill's own process. The shape then named the cause. A delay at the attacked entry point alone is the gateway's. A delay of writes alone, everywhere, is the log's.
A delay of everything, everywhere, is the machine's or the drill's.

Unless it says otherwise, a figure here is from one run on a virtual machine of 8 cores (AMD EPYC), at 4,000 or 5,000 writes a second and four times as many reads.
A tenth of the peak keeps such a machine 90% busy with no attack, and its p99 is then floor + 290 ms. Its gateway has two cores, so it shows a fault sooner than 32 cores do.

## Three faults of the drill

| what we saw | cause | change |
|---|---|---|
| The baselines of `crowds` and `tricks` missed, in their last half second only | A span is rounded out to whole ticks of 250 ms, and those variants begin to attack at once | A second passes between them |
| Each attack began with a delay at all entry points, and the drill's process paused for up to 90 ms | The attacker ran in the process that simulates every link and times the others | It has a process of its own |
| A smaller such delay remained | Linux gave each of 300 connections megabytes of send buffer, which the attacker filled on the cluster's cores | Its send buffers have 128 KiB. The gateway's side is still always full, and three attacks got 95 to 112% of their former replies |

## The faults of the system

| attack | before | cause | rule | after |
|---|---|---|---|---|
| WATCHes of 10,000 keys | the visitor waited 2.5 s, on 32 cores | A key cost 32 bytes, and the heavy paths took up to 8 and 12 MiB, first come, first served | A host has little under way there, so the queue is in the budget, which is fair. Keys beyond three cost as much as a command | 0.21 s, on 32 cores |
| MGETs of 60 MiB, on thin links | the visitor waited 2.5 s | The answer was one frame, and also filled the gateway's window | A huge answer goes in pieces on a lane of its own, and leaves room in the window | 0.10 s |
| Writes of 3 MiB | p99 + 67 to 113 ms | Even the least rate let more than one a second through, and each stops the log while it is copied | A host's huge commands are spaced out, over all shards | + 24 ms; on thin links + 24 to 67 |
| SETs of 60 KiB; MGETs of 60 MiB | + 67 and + 112 ms | A budget grew by 160% a second until others were delayed, and so delayed them every second or two | Beside other clients it grows by 5% a second, beyond a rate that any cluster should carry | + 24 and + 36 ms |
| 4,000 new connections | + 175 to 472 ms | Each had 4 KiB of the gateway's work free, and all took it at once | A host with four times the connections of any other pays for opening and closing each | + 24 to 88 ms |
| 300 connections pipeline MGETs | + 112 ms, at the start and at the first deadline | 256 commands of each were parsed before any was paid for | A connection is read ahead by 4 KiB, and further only while its commands leave | + 50 to 67 ms |
| 4,000 connections pipeline PINGs | + 112 ms | A profile showed each waiting connection being woken at every tick | One that is in line for a budget is left alone | + 54 ms |
| Any deep pipeline, as it ends | + 264 ms | What a client had left in its socket was parsed and refused for free | Nothing is read from a connection that was reset. Input after a QUIT is paid for | no delay at the end |
| The attacks that followed the MULTIs of COMMAND | + 67 to 394 ms | Their profiles were full of COMMANDs, from connections that had been reset a minute before: the parser had buffered hundreds for each | A reset ends the reading at once. A reply in a MULTI is no longer decoded to learn its depth | + 24 to 71 ms; up to 264 where the host took 12% away |
| 4,000 new connections | the visitor waited 1 to 2 s to connect | A short backlog, which ends [a storm of reconnects](overload.md), overflowed | It is short only while clients time out | 0.58 s; but once 1.03 s, on 32 cores |

The table's rules come to two. **Nothing is free, and nothing is bounded, for a connection: it must be so for a host.** And **a rate does not bound a wait**: the size of one piece of work, and the number of pieces in a shared queue, need bounds of their own.

The connections that have not yet logged in had the first fault too. One host could take all 512 seats, and the listener then waited for a seat, with everybody else in its backlog. Now the listener never waits, and the seats are shared by host.
We considered simply closing the oldest connection of the largest host. But a fleet that reconnects at once would then put out its own handshakes, and might never finish.

## Options that we did not take

| option | why not |
|---|---|
| Cut a huge write into several entries | It is the only way to remove its delay, and not just make it rare. But later writes depend on its effects, so its values would have to be staged as records first, in every store, backup and scrub. |
| Lower the limit of 4 MiB on a write | A MULTI of 10,000 transfers is promised, and a pause costs its sender less than a refusal does. |
| Charge a large host for its lone small commands | That is exactly what a balancer sends. With a few direct clients beside it, any lasting delay, such as a slow disk's, would cut most of a site's traffic to the least rate. |
| One budget for all shards | Pipelines pay for each command, so the shards would share a lock again. Only the pauses, which are rare, are shared. |

## Wrong guesses

- That every budget should remember the rate at which it last did harm. Two stalls in a row would then have held clients that multiplex below their demand for many seconds. Only the budgets of large commands and of the gateway's own work remember.
- That a lane for huge answers was enough. The visitor still waited 2.47 s, for the gateway's window of heavy reads.
- That only a crowd at the same gateway needs protecting from huge writes. At its quiet hour the attacked entry point had too few clients to count, and the log stopped for the other two. Any other client now counts.
- That the attacks which take memory were slow for that reason. Nearly all of their delay was in their first half second.

## What it costs

Beside other clients, one host can send a MULTI of 10,000 transfers only every 4.5 s, and a write of 3 MiB every 5 s. Large writes start at 8 MiB/s and large reads at 32, half of what they did, and take 14 s to double.
A host with very many connections opens about 2,000 a second. A client that is alone at its gateway has only the lower starting rates, and the bound on what is under way.

## What is left

[The drills](earlier-measurements.md#results-neighbour) have the latest results. In [the run before](#earlier-runs), the p99 of writes was within the aim beside 48 of 51 attacks, and at worst 67 ms over the floor.

- Twelve attacks missed by their reads alone, nine of those by 21 ms or less. Reads were 49 ms over the floor before any attack, where a run of an earlier commit, on another host, had 28. That was the load generator: one goroutine sent 25,000 reads a second, and had a queue of its own. With more pools for the same requests and connections, no read has missed in those six variants.
- The two worst, 187 and 242 ms, were of reads at lax, which the attacker never touches, while 4,000 connections attacked nyc. We have not traced them. An earlier run had 40 ms beside the first of those attacks.
- The visitor once waited 1.03 s to connect, which is TCP's first repeat. Either 4,000 connections and the pools' own overflowed Linux's backlog of 4,096, or the end of the last attack was taken for a storm of timeouts. The kernel's backlog is not shared by host.
- In the latest run, writes were 188 ms over the floor beside a write whose reply is 63 MiB. The run before had at most 39 ms there. We have not traced it. That write is refused before anything is copied or logged.
- A write of 3 MiB stops the log for 70 to 95 ms on links of 500 Mbit/s. One in 5 s is about 1% of the time, so the p99 beside those is at its limit.
- Lone small commands on thousands of connections are limited only by [overload control](../docs/overload.md). Beside 4,000 such connections the p99 was 50 and 71 ms over the floor in two runs on 32 cores, and up to 268 ms on 8.
- Under about 700 transfers a second, a gateway's other clients are too few to slow a pipeline for. Beside a flood of SETs on 8 cores, such clients once waited 1.1 s. The flood's rate now grows slowly there too, but we have not repeated that run.
- A gateway knows only its own clients. An attacker that has one to itself is held back by the delay alone. Its huge writes [are spaced out from format 6](bug-neighbour-latency.md).
- Clients behind one address share one part, and an attacker with two addresses of the same size is not outsized if both send small commands.

## Earlier runs

These are from before the load generator had more pools, so their reads include its queue.

This is one run at a tenth of the peak, on 32 virtual cores (AMD EPYC), of which the drill kept 23 busy. The attacks of six variants ran one after another on one cluster.
Before the first, writes were 36 ms over the floor and reads 49 ms, so reads had nothing to spare.

| attacks | within 50 ms | writes over the floor | reads | worst wait | the visitor's | latest hold |
|---|---|---|---|---|---|---|
| `values` | 9 of 12 | 24 to 39 ms | 37 to **61 ms** | 0.12 s | 0.23 s | 0.21 s |
| `floods` | 7 of 9 | 23 to 34 ms | 28 to **54 ms** | 0.11 s | 0.15 s | 0.21 s |
| `crowds` | 4 of 8 | 24 to just over 50 ms | 36 to **242 ms** | 0.29 s | **1.03 s**, to connect | 0.21 s |
| `tricks` | 5 of 7 | 24 to 36 ms | 38 to **54 ms** | 0.11 s | 0.19 s | 0.20 s |
| `rewrites` | 4 of 7 | 24 to **67 ms** | 38 to **61 ms** | 0.19 s | 0.24 s | 0.20 s |
| `scripts` | 7 of 8 | 24 ms | 28 to **71 ms** | 0.12 s | 0.24 s | 0.20 s |

These are three runs of `holdout drill neighbour --writes 5250 --reads 21000`, each on 8 virtual cores that it kept 70% busy. The hosts took up to 12% of their time away. A gateway has two cores there.
`tricks` was run again after a fix that its first three runs had led to; those had waits of up to 0.57 s. The other rows are from before that fix.

| variant | p99 over the floor, alone | beside the neighbour | within 50 ms, in each run | worst wait | the visitor's | latest hold |
|---|---|---|---|---|---|---|
| `values` | 24 to 48 ms | 24 to **141 ms** | 5, 5 and 9 of 12 | 0.24 s | 0.17 s | 0.25 s |
| `floods` | 22 to **54 ms** | 24 to **139 ms** | 9, 3 and 8 of 9 | 0.21 s | 0.17 s | 0.21 s |
| `crowds` | 20 to 28 ms | 24 to **268 ms** | 3, 1 and 2 of 8 | 0.46 s | 0.58 s | 0.22 s |
| `tricks` | 35 to **71 ms** | 24 to **264 ms** | 5, 1 and 5 of 7 | 0.32 s | 0.49 s | 0.27 s |
| `rewrites` | **86 to 113 ms** | 20 to **147 ms** | 6, 3 and 7 of 7 | 0.22 s | 0.24 s | 0.23 s |
| `scripts` | 24 to 36 ms | 24 to **84 ms** | 5, 4 and 7 of 8 | 0.19 s | 0.19 s | 0.22 s |
| `links` | 17 to 36 ms | 30 to **84 ms** | 7, 5 and 6 of 12 | 0.18 s | 0.24 s | 0.23 s |
| `expiries` | 22 to 36 ms | **60 to 264 ms** | 0, 0 and 0 of 2 | 0.34 s | 0.26 s | **3.81 s** |

Eight cores cannot release 150,000 holds a second at five sites. On 32 cores `expiries` met every aim, but it has not been run there since the budgets last changed, and `links` never has on a quiet machine of that size.

Index: from a command to its reply | the others' p99 beside one bad client: three faults of the drill, ten of the system, and why a rate does not bound a wait
