# Overload outlasted its cause

The rules that came of this are in [overload.md](../docs/overload.md). Each figure is from one run of the demo on six virtual cores of a busy machine, unless it says otherwise.

## How it showed

A service paid over 64 shared, pipelined connections, at half of what its link carried. It timed out after 1 s, kept its connections, and tried four times.
After four times the load for 5 s, no payment was on time again. Fifteen seconds later an answer took 11 s, 244 MB lay unread in the sockets,
and the gateway answered 100,000 abandoned attempts a second. It refused none, and reported a latency of 129 ms.

## Causes

1. A command's age began when it was read, and the gateway slows a pipeline by not reading it. So nearly all of the wait was invisible, to admission and to the metric.
2. A pipeline can wait for the window, for a budget, or for its own limit of unanswered commands. Only the first counted as overload.
3. A refusal was charged to the budget for the gateway's own work at the command's full price, and under overload that budget is at its least. Refusals could not outrun the retries.
4. A storm was told from a bulk load by counting connections. So a storm on one connection was never refused, and a patient load on sixteen lost 20,124 of 320,000 transfers on a link of 5 Mbit/s.

## The hard part

A bulk load and a storm both fill their sockets, and no measure of delay tells them apart. These were the options.

| option | what came of it |
|---|---|
| Count the time in the socket, and refuse every crowd of pipelines | An earlier trial ended this storm in 5 s, but refused patient loads too. It leaves the storm on one connection. |
| Refuse nothing, and serve the newest connection first | Not built. Replies are in order, so a shared connection that is behind stays behind. |
| Refuse nothing, and join each retry to its original | Not built. It removes the retries' cost, but the backlog of this burst alone takes 10 s to serve. |
| Remove the budgets, and keep only the window and one queue | Not built. The budgets give way at 10 to 20 ms of delay and the window at 150 ms, so every bulk load would cost its neighbours that much. |
| **Take a pipeline for a bulk load until it does what a bulk load cannot** | Chosen. |

There are two such signs. A client that has timed out sends the same payment again before it has the reply, or closes the connection.
And a client with a rate of its own goes on sending when it has to wait, far past its usual depth. The first sign is certain but slow, because the retries lie behind the backlog.
The second is quick but also fits a throttled loader, so it counts only in a crowd, and has a longer limit.

One controller now makes every refusal for waiting, from a table of five classes. The budgets remain as meters, with their own lines by host and size, and report their waits to it.
So there is one delay controller, but the window and the budgets still have separate fair queues.

## What each part gained

| part | without it | with it |
|---|---|---|
| Dating each command by its position in the input | 129 ms reported when the client saw 10,941 | 1,460 ms reported when the client saw 1,496 |
| Recognising retries | never on time again | on time 5 s after the burst, and 4 s on one connection |
| Recognising a client's own pace | not run; a burst of eight times the rate with no retries leaves 30 s of backlog, by arithmetic | 2 s |
| Remembering that pace for 5 s, and seeing it in unread input | 10 to 12 s on 1,000 shared connections | 6 s |
| Not refusing a bulk load | 20,124 of 320,000 refused | none |
| Keeping a bulk load in its sockets through a failover | 1.1 million commands read, and the memory full, in the test | under 40,000 |
| The last two together, with all sites frozen for 2 s | 89,418 to 198,827 of 320,000 refused | none |
| All together, for a pool that sends pipelines of 50 and closes on a timeout | none on time in the 15 s after the burst | all on time after 6 s |

After all sites were frozen for 30 s, the latency was usual again in 7 s. The figures in the docs are from later runs, which shared their cores with other clusters.

**One of six runs at 70 Mbit/s failed,** with under 95% on time 25 to 30 s after the burst, and its output was not kept. A second cluster had been started on the same cores just before those seconds.
The other five were at their usual latency within 6 s of the burst; two of them were cut short after that by a limit on disk space, and one had a second cluster started on purpose and kept 99.3% on time.
The likely cause is in the client, which drops what it cannot buffer when it stalls for over 50 ms. That cost another run 2.4% while the gateway refused nothing and answered in 49 ms. It is not proven.

## Wrong guesses

- **That a fixed sample of one payment in sixteen is enough.** With 400 connections of ten payments a second, some had not shown a retry 10 s after the burst, and up to 42% of payments were late in the test. The sample now follows the rate.
- **That a connection can lose its class 5 s after its last retry.** In an outage nothing of it is read for longer than that. One became a bulk load with 100,000 commands in memory, and half of all payments stayed late. The class now holds while there is a backlog and no evidence against it.
- **That the time in the socket is the whole wait.** On one connection the gateway saw 286 ms when the client saw 1,023, because the rest was on the client's machine.
  So a connection whose commands are being refused is read ahead, and its backlog ages where it can be seen. For a bulk load that time is still not reported.
- **That a shared connection always has commands overlapping.** One that gets a clump every 64 ms is idle in between, so its usual depth is now sampled from every arrival.

## What it costs

The commit before these changes, and that commit with them and [the windows' fix](bug-windows-starve-a-gateway.md), ran alternately, three times each. The machine's load average was about 80, so only large differences would show, and none did.

| | before | after |
|---|---|---|
| `holdout bench --writes 5000 --reads 20000`: p99 of writes at nyc, ms | 145, 151, 170 | 168, 145, 135 |
| the gateways' CPU in it, s | 10.8, 11.5, 11.8 | 10.9, 11.1, 10.9 |
| `--pipeline --writes 20000 --reads 80000`: that p99 | 135, 146, 144 | 149, 158, 163 |
| the gateways' CPU in it | 7.7, 8.2, 8.4 | 7.7, 8.6, 8.6 |
| `redis-benchmark -c 16 -P 2000`, 1.28 million transfers: thousands a second | 244, 153, 153 | 273, 226, 270 |
| p99 of a light client's writes beside that flood, ms | 142, 202, 283 | 136, 181, 133 |

The pipelined p99 was 12 to 19 ms worse in all three pairs, and its CPU up to 5% higher, which deserves a run on a quiet machine. Those first four rows are from before a window grew at full speed without a queue.
In the same runs a shorter flood made 267, 151 and 183 thousand a second against 241, 229 and 261, which is what prompted that change.

The drills `storm/threefold`, `storm/ordinary` and `storm/links-of-5` met the same aims as release 1.1.0. So did `neighbour/floods`, against the commit before,
but its own load saturated the six cores with no neighbour at all, so it says little.

## The first case, run again after the fixes for long pipelines

Each load ran once, with the demo and the client on three cores. The table gives the share of payments that were made within 1 s.

| link and steady load | before the burst | 25 to 30 s after it |
|---|---|---|
| 20 Mbit/s, 15,000 a second | 100% | 100% |
| 70 Mbit/s, 50,000 a second | 97.1% | 96.8% |

The second recovered too, but the script gave no verdict, since the steady load alone was too much for those cores. No process took over 760 MiB.

## Tests

`TestPaymentsAreOnTimeAgainSoonAfterABurstOrAnOutage`, `TestABulkLoadOnManyConnectionsIsNotRefusedEvenBesideAStormFromItsHost`, `TestABulkLoadRidesOutAFailover`,
`TestTheReportedLatencyIncludesTheTimeInTheSocket`, and those of `gateway/admission`.

Index: replies | retries on shared connections kept every payment late; how a storm is told from a bulk load
