# Timing every command

[Windows of bytes](one-flow-control.md) have since replaced the budgets.

## The problem
Only payments and balances had been timed regularly. `bench/commands` now times every command on one connection, alone and pipelined, at any server of the Redis protocol.
[The performance page](../docs/performance.md#every-command) compares the present rates with Valkey's.

## The worst gap: a large command waited for a budget that nobody was using
We had suspected the engine of being slow at transfers of many legs. It is not. Nearly all of a large command's time was a wait at an idle gateway.
The budget of large writes rests at 8 MiB a second and saves up only 256 KiB, and reading the command was paid for from a second budget in the same way.

| design | outcome |
|---|---|
| Let the budget save up more. | Not built. Many large commands could then enter the log together, and delay payments. |
| Let the command go at once, and the budget go into debt. | Not built. Another host's command would wait for that debt. |
| **Let one command go at once if the budget has been unused for as long as it would have waited** (`8220e994`). | Kept. It leaves no sooner than if it had come right behind the last one, so the cluster sees no pattern that it could not see before. |

Besides, the bytes of an argument of over 16 KiB now cost an eighth as much to read, since they are only copied. That concerns only the first row here, and was not measured apart.

| alone, median of three, ms; the two builds side by side on four cores | before | after |
|---|---|---|
| SET of 1 MiB | 158 | 8.4 |
| GET of 1 MiB | 30 | 2.6 |
| MSET of 10,000 keys | 98 | 14 |
| BALANCE of 10,000 accounts | 48 | 6.9 |
| TRANSFER of 10,000 legs | 252 | 16 |
| MULTI of 10,000 transfers | 326 | 122 |
| XREAD of 10,000 postings | 79 | 14 |

## The gaps that are left
None of these was profiled. The causes are from reading the code.

- Large commands in a pipeline get their budget's rate, which starts at 8 MiB a second for writes and 32 for reads. Valkey is 6 to 100 times as fast. That is the price of protecting payments.
- A pipelined MGET of ten keys is priced as a large command, by the guess at its values.
- A script that declares a key ran only 900 to 1,500 times a second in a pipeline, against Valkey's 236,000 and more. That was before small scripts came to use the ordinary budget.
- PING, and each QUEUED of a MULTI, pay the budget of the gateway's own work. That holds a connection to about 160,000 a second, and is most of what the large MULTI still takes.
- DBSIZE samples 10,000 keys each time, which takes 30 to 40 ms.
- An EXEC after a WATCH waits for that WATCH's answer, so those do not pipeline.

Neither Debian nor conda-forge has TigerBeetle's server, and its makers' packages for Python and Node.js are clients. So it was not measured.

## The roofline

A pipeline is limited by its budget before it is limited by the machine. The ranges are computed from [the budgets and costs](../internal/gateway/admission/README.md). The rates were measured for the performance page, in pipelines of 0.2 s, which leave a budget little time to grow.

| a second | computed, from the budget's starting rate to its highest | measured |
|---|---|---|
| TRANSFER, which costs 270 bytes | 93,000 to 990,000 | 168,000 |
| PING, which costs 120 bytes | 70,000 to 280,000 | 161,000 |
| SET of 1 MiB | 8 to 64 | 10 |
| GET of 1 MiB | 32 to 256 | 34 |

A write that is alone needs at least a round trip and a sync. Valkey did those in a measured 0.39 ms, and Holdout's SET took 1.3 ms.

## The feed and statements
Three readers that were far behind got 411,000 to 543,000 postings a second at the peak, at `27d80a9b`. We had suspected the leader's stores, but pages took only 6% of one.
Rendering took a third of the gateway, though that was only half a core. The rate was near the least that the readers' budgets allow: those went by the mean delay of payments, which every pause raises.

| change | what it gained alone |
|---|---|
| A posting is spelled directly, with its names as constants. | 554 to 373 ns a posting (`go test ./internal/gateway/feed -run - -bench RenderAPage`) |
| Unless there are many unpipelined clients, the feed's budgets slow down only for a standing queue, as those of pipelines do (`3481c63e`). | not measured alone |
| A search by time announces its next three probes to the disk together. | five waits for a cold stripe instead of thirteen, by count; not measured alone |

[The feed's page](earlier-measurements.md#at-the-peak) has three runs with all of these. The readers got 624,000 to 790,000. The leader, the stores and the timers had become faster too, so not all of that is from these changes.
Statements miss their aim only in phases in which payments were also slow, by twice their usual p99. We did not find the cause of those pauses. The host was busier in those two runs than in the third.

## The figures of release 1.3.0

Everything shared four cores of a busy machine, and each column is one run.
A pipeline lasts 0.2 s. Valkey 9.1.0 ran without TLS, with `appendfsync always`.

| | alone, ms | with TLS | Valkey | pipelined, a second | with TLS | Valkey |
|---|---|---|---|---|---|---|
| BALANCE | 0.34 | 0.32 | | 760,000 | 813,000 | |
| TRANSFER | 2.1 | 1.3 | | 168,000 | 154,000 | |
| POST with a memo | 1.4 | 1.5 | | 141,000 | 152,000 | |
| LOOKUP | 0.93 | 0.84 | | 65,000 | 61,000 | |
| STATEMENT of 50 | 1.0 | 1.1 | | 4,000 | 2,800 | |
| GET of 100 bytes | 0.41 | 0.35 | 0.07 | 237,000 | 237,000 | 2,270,000 |
| SET of 100 bytes | 1.3 | 1.3 | 0.39 | 123,000 | 125,000 | 214,000 |
| INCR | 1.2 | 1.3 | 0.37 | 704,000 | 662,000 | 669,000 |
| MGET of 10 | 0.39 | 0.46 | 0.10 | 23,000 | 18,000 | 371,000 |
| PING | 0.12 | 0.11 | 0.09 | 161,000 | 168,000 | 2,733,000 |
| DBSIZE | 40 | 29 | 0.10 | 28 | 63 | 2,527,000 |
| GET of 1 MiB | 2.0 | 3.6 | 0.56 | 34 | 36 | 3,600 |
| SET of 1 MiB | 8.1 | 9.7 | 2.5 | 10 | 10 | 570 |
| MSET of 10,000 | 8.4 | 9.7 | 11 | 7 | 9 | 103 |
| TRANSFER of 10,000 legs | 13 | 13 | | 4 | 4 | |
| MULTI of 10,000 transfers | 119 | 121 | | 3 | 4 | |

Index: speed, in the order of the work | large commands that waited for an unused budget, the gaps to Valkey, and faster readers of the feed
