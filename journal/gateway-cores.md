# A gateway on all its cores

## The problem
With 9,000 connections that each send one request at a time, a gateway carried about 50,000 requests a second while most of the machine stood idle. A server that only
waits for as long as the network ([bench/standin](../bench/standin)) carried the 250,000 that were offered. In the old gateway's profile, 45% of the time was in Go's scheduler and a quarter in `futex`.
The relay's mutex was taken three times a request, once by the connection's reader and twice by its writer, and every 10 ms a tick held it while it visited all connections.
Once waiters queue for a Go mutex for a millisecond, it is handed from one to the next, and each must first be woken. So the relay went at the scheduler's pace, however little it did.

The figures below are from `bench/frontdoor` on a 32-core virtual machine. [performance.md](earlier-measurements.md#one-gateway) has the final ones.

## What we built, in order
1. **Readers leave requests in a tray**, which whoever next holds the mutex empties. They would have waited for the next flush anyway.
2. **No writer for each connection.** The replies that became ready under the mutex are written after it. The difficulty is a client that does not read. A write that cannot block is awkward beneath TLS, and impossible
   on the simulated network. Instead, a goroutine starts one helper before it writes, unless one is already waiting to run. A blocked write then holds up nobody, idle cores join in, and busy ones switch no goroutines.
3. **Deadlines in a heap.** A connection that is answered in time is looked at once in five seconds.
4. **Shards**, each a relay with its own streams.

How many shards? Each was run twice, with the gateway held to 8 cores. The host was very busy (the stand-in itself fell to 164,000 in one run), so only large differences count.

| shards | 9,000 connections, offered 250,000 | 15,000 connections | the logs' cores then | 300 pipelines, offered 1.5 million |
|---|---|---|---|---|
| 1 | 100,000; 151,000 | 114,000; 228,000 | 1.7; 1.6 | 106,000; 316,000 |
| 2 | 214,000; 148,000 | 239,000; 232,000 | 2.4; 2.4 | 538,000; 549,000 |
| 4 | 220,000; 217,000 | 235,000; 199,000 | 2.8; 2.2 | 541,000; 721,000 |

One shard can do nearly as well for ordinary clients, since the shard's own work is only a tenth of such a request's. Pipelines need more. But shards are not free: more of them make smaller batches, and the logs took half as much again.
So there is one for every four cores, and four at most, and busy ones flush at the same instants. On separate machines, twelve gateways with one shard each kept the leader's executor 75% busy, and with two 86%, though on more accounts.
We also tried there to double the gap between flushes for two shards. The writes' median went from +60 to +95 ms, in one run each on unsteady hosts, so we left the gap alone.
One timer ticks all shards: an idle gateway with two took 0.032 cores, beside 0.030 for the old one.

## The pipelines: two wrong guesses
The last column was far from its aim, with the gateway using 4.5 of its 8 cores.

We first blamed the budgets that keep one client from crowding out others, because 540,000 is just what they guarantee. But without them a gateway on its own machine did no better. Its log showed round trips of 100 to 500 ms to a cluster that was
not busy. A tray held only one read from the socket, a pipeline sends more often than the relay flushes, and so the readers were back in the queue for the mutex. That delay looked like congestion, and shrank the window. A tray now takes any number of reads,
and a reader without room waits on a channel of its own.

That alone did little either (443,000 of a million offered, on a shared machine). The budgets were to blame as well. Each pause of 20 ms cut them by a third, and the gateway made such pauses itself: it read its clients' backlog into queues that doubled under the mutex,
where fresh pages of memory are slow to get in a virtual machine. Now a pipeline that must wait keeps its backlog in its socket, and where pipelines are the whole load, only a delay of every answer slows them. The same run then gave 719,000, and on a quiet machine 1.5 million were carried.

## Where the time goes now

| share of the gateway's CPU | 9,000 connections | 300 pipelines |
|---|---|---|
| writing to sockets | 35 to 37% | 7 to 8% |
| reading from them | 18 to 19% | 20 to 22% |
| Go's scheduler | 18 to 21% | 9 to 11% |
| parsing and checking commands | 5% | 11 to 12% |
| the shards, with the evaluation of reads | 10% | 29 to 32% |
| in all, for a request | 42 µs | 5.4 µs |

The stand-in takes 39 µs. On loopback a write also runs the client's side of TCP, so much of this is not the server's at all.

## What was missed
The event loop came [later](rounds.md).

- **250,000 a second on 9,000 connections, at floor + 25 ms.** It is 209,000 to 228,000. At den the mean floor is 29 ms, so that rate allows 7 ms for everything else, and we take about 10. We know of the gap between flushes
  and the 2 ms between rounds of confirmation, and did not time the stages. At nyc and lax the floor alone rules the aim out.
- **The peak on separate machines** was carried, but [far above the aim](overload.md#earlier-results) for its p99. Our first attempt there was spoilt by our own control, which asked the kernel about every client connection forty times a second and wrote a gigabyte of complaints.
- Not tried: an event loop of our own over `epoll` or `io_uring`, which would save one of a request's two reads and its goroutine's wake-up, but needs a second path for TLS and for the simulation. And one stream for all of a gateway's shards, which would give the leader larger batches.

Index: speed, in the order of the work | a gateway on all its cores: why the mutex was not slow but its queue was, and what shards cost the leader
