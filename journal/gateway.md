# The gateway

Figures are from the demo with its delays, on a 32-core machine that other work kept at a load of 40 to 80.

## Why not redcon
We read redcon v1.6.4 first. It does not fit, for three reasons:
- It has no RESP3, which go-redis asks for by default.
- It has no size limits: its read buffer doubles for as long as a client goes on sending one command.
- It calls a handler for each command and then flushes, in one goroutine. Our replies come a round trip later, while
  reading must go on. We would have detached every connection and kept only the parser.

So `internal/resp` is our own. It skips an oversized command without buffering it, so the client gets an error and keeps
its connection. It is fuzzed on the property that how the input is cut into packets makes no difference.

## One state machine, two goroutines a connection
All connections share one mutex, taken once for a socket's worth of commands or a frame's worth of replies. Parsing,
decoding and socket calls are outside it. A command is a slot in a ring; deadlines are a sweep over the front of each
ring every 10 ms. The first command after a pause is sent at once, and batches are at least 0.5 ms apart.

With redis-benchmark (50 connections, pipelined): 199,000 GETs/s at 3.0 µs of gateway CPU each, and 75,000 INCRs/s at
3.3 µs. Both rates were set by the client's pipeline depth and the round trip, so they are not the gateway's limit.
The mutex did become one, and [a later entry](gateway-cores.md) replaces this design.

## Keeping a connection in order
Reads that bypass the log may happen at any position until they are answered. The options were to make each command wait
for the one before (forbidden), to log every read (costly), or this invariant: a connection's unresolved commands are all
in the stream or all on the read path. To change path, or to retry, a connection takes back all its reads and dispatches
them afresh. One mechanism thus covers a write behind reads, a lost answer, a new leader, a read that would go back in
position, and a client that is not ready for its replies. The price: a connection that mixes reads and writes in a deep
pipeline has its reads logged, and they wait as long as writes.

## Telling loss from slowness
The first design sent batches again on a timeout, with a window that grew as answers came. It was dropped on paper: on a
slow link the repeats take up the link, which causes the next timeout. Now a timeout sends only a probe, on the same
lane both ways. Batches go again only if the probe returns before their answer. Reads, whose answers come from the stores,
instead wait for as long as answers to earlier reads are still arriving.

## Overload
This was the first design. [overload](overload.md) tells why it was replaced.

A fixed limit cannot tell a storm from what piles up in a failover, which must not be refused. So the gateway refuses when
a queue moves, but for a second has been too long to drain in a quarter of the deadline. A byte limit stands behind that.
With the entry point's links cut to 2 Mbit/s and 15,000 SETs/s offered, it served 5,200 a second throughout, refused the
rest, kept waits at 3.3 s at most, sent no batch twice and answered no UNKNOWN. Reads behaved alike.

That was not enough after a failover on a machine with little to spare. The outside check saw light clients refused 1.4 to 2.6 s after service had resumed:
the backlog moved, but slowly. We had assumed that a new leader starts at full speed. Now the 5 s after a standstill do not count, and a connection with
under 8 commands unanswered is never refused for the queue's length, since it slows down by itself.

A few connections with deep pipelines are slowed instead, since a bulk load looks the same as a storm.

## What the real cluster taught us
- **Large replies in the log.** One client sent a SET and then 20,000 GETs of 1 MB values. Behind a write those travel in
  the stream, and their replies are logged, then up to 132 MiB a batch. Other clients of that gateway got no write through for
  30 s, and the leader changed. We had guessed that pacing by the size of earlier replies would do, but the first burst has no
  earlier replies. Only the leader knows the size, so a batch now stops at 4 MiB, the batches sent behind it run nothing,
  and the gateway sends the rest again. That alone left a wait of 9.5 s, because the GETs still stood first in the
  gateway's queue. With the commands given back to their connections, which each get 4 MiB of the stream, another
  client saw one wait of 2.6 s, and then 50 ms. What remains is probably the leader's prefetch for the first batches.
- **The end of an outage.** The oldest waiting writes were sent with milliseconds left, and came back UNKNOWN where
  UNAVAILABLE had been certain. A command that is not yet on its way now gives up 400 ms early.

## Known limits
- SCAN and HELLO cannot stand in a MULTI. A SCAN waits for the commands before it, and holds up those behind.
- A gateway that is cut from the leader alone does not go through another site. It relies on leadership moving.

Index: from a command to its reply | order on a connection, and retries
