# What a command may cost

[Windows of bytes](one-flow-control.md) have since replaced the budgets.

## The problem

One client could stall all the others with legal requests of a few hundred bytes. These were timed on the demo, with 32 cores:

| the request | the others went without an answer for | because |
|---|---|---|
| `MULTI; INCR; MGET` of one 1 MiB key 63 times; `EXEC` | 2 s; 17 s and two elections on limited links | the reply was logged at every site |
| that MGET, once on each of 300 connections | 35 s | replies were rendered under the gateway's one mutex |
| EXPIRE of a 1 MiB key, many times | 40 s | each copied the value, and the batch's limit counted only the last copy |
| one EXISTS of fifty such keys, on a 70 Mbit/s link | 10 s | whole values crossed the network, and the slow answer was asked for again |
| 1,500 such keys expire together | an unrelated hold was 1.8 s late | holds shared the keys' sweep. A million holds that were due at once took 21 s |

Each had its own small fix, and the next client would have found a sixth. They have one cause: the cost of a command depends on stored values,
so nobody knew it until everybody had paid it. The limits that we had all acted after the fact.

## Knowing the price first

| option | |
|---|---|
| Lower the limits | A value of 1 MiB is promised, and a pipeline of legal commands adds up to any size. |
| Keep each value apart from its key's head, in a record of its own | EXPIRE would cost nothing. But every GET would need two records, and it changes the disk, the backups and the scrub. It also leaves GET's price unknown. |
| Ask for the lengths first, always | It doubles the latency of every GET. |
| **Guess, and defer a command that exceeds its guess** | One round trip in the usual case. A wrong guess costs that connection one more, and nothing large moves meanwhile. |

Only the last was built. The stores answer with a record's head in place of a value that is over its limit, which also settles EXISTS, DEL, SCAN and expiry: their limit is zero.
That alone would still read 1 MiB from the disk for each STRLEN, at the price of a small command. So the cache keeps the heads of large values. A name of 1 KiB did not fit the cache, and
would have got round that, so long names are now filed under their SHA-256.

A deferred command must not be overtaken by those that its connection has already sent. The leader used to stop the whole stream at a batch with large replies, which cost every client of that gateway
a round trip: 68 ms at lax, and more than we may add. Now a connection's commands carry a chain number from its first command that can be deferred, and the stream's record lists the stopped chains.
Payments need none. We considered hashing connections into a fixed number of slots, to bound that record. But a command that is skipped for a collision must stop its own followers too, and so keeps the slot stopped.

## Who waits

A fixed rate for large commands is either too slow for good links or too fast for thin ones. So a budget's rate follows the delay that light commands see, as LEDBAT's does, between a least and a most.
That needs no knowledge of which link, disk or core is short. Claims are served by size class and then by connection. With fair queueing by finish times, three hundred equal claims
of 63 MiB all come due together, and a small one then waits behind most of them.

Pacing does not help a transfer that is behind 4 MiB in the same TCP connection, or behind a batch that waits for 30,000 cold keys. Hence the second stream, lane and store worker.
The log itself stays shared. An entry is atomic, and to cut a write into several we would have to stage its values first; the limit of 4 MiB bounds the wait instead.

## Wrong guesses

- **That the least rate could be tiny.** It was 1 MiB/s for writes and 4 for reads. A busy machine always shows 10 ms of delay, so the budgets sat there, and a legal read of 60 MiB could never be paid for within its deadline.
- **That a command which waits at the gateway costs nothing.** 300 connections that pipelined MGETs and read nothing filled the gateway's 512 MiB with them, and the others' p99 went to floor + 825 ms.
  The gateway now stops reading from a connection that waits for its share.
- **That only the cluster needs protecting.** PING, ECHO and mistakes took no budget, and a SCAN's pattern could take a core for a second.
- **That reading a command is free.** Fifty connections that each sent MSETs of 3 MiB took the others' p99 to floor + 690 ms, though few of those were let through. Large commands are now paid for as they are read.
- **That a fixed guarantee suits all pipelines.** At twice a gateway's share of the peak, a flood of transfers stalled ordinary clients for 25 s on a machine that was short of cores.
  Beside such clients it is now twice what they take. The first version of that took a pipeline's own first commands for the crowd, and held back a load of pipelines alone.

## Holds

The sweep asked a store for up to 8,192 due keys, fetched them, ran them, and waited for the store to apply the outcome before it asked again. Each search also stopped after 8,192 stale entries
of the index, which the last round had just left. Now holds have a sweep of their own, the store sends slices as it finds them, and the leader runs four at a time.
They are paced at 300,000 a second, twice what is promised, so that a million at once do not flood the stores. A hold with names of 1 KiB logs ten times as much as an ordinary one, so such holds go with the keys.

With 600,000 holds due over four seconds, and two stores a site, the latest was 1.2 to 1.5 s late on a busy 32-core machine, and up to 2.2 s on a busier one. That was a miss.
The limit was the store's search, which read each hold from Pebble on one core, in 15 to 20 µs. Eight readers were no faster on a machine with no idle core, and were taken out again.
They came back with each slice sorted into the order of the disk. In three alternating pairs of runs, with no other client, one reader was 1.73, 0.76 and 0.56 s late, and eight were 0.52, 0.45 and 0.46 s late.
The machine was shared, and its load average fell from 143 to 32 meanwhile, which favours the second of each pair. We did not measure the sorting apart from the readers.
The first version of that drill passed at 0.2 s, probably because it was still making holds at their deadline.

Later runs are in [the drills](earlier-measurements.md#results-neighbour). How all this was then attacked from its documents, and what is left, is in [the second attack](second-attack.md).

Index: from a command to its reply | why no client can stall the others: prices, deferral, budgets, and holds that expire on time
