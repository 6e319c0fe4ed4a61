# Serving connections in rounds

## The problem
[With shards](gateway-cores.md), an ordinary client's request still cost a gateway 40 to 50 µs, and at the peak on separate machines a write's p99 was 143 to 206 ms over the floor. Nobody knew where the time went.
Unless it says otherwise, each figure here is from one run on virtual machines with AMD EPYC cores. Their speed varied by half from one minute to the next, so only large differences count.

## Three designs
1. **A goroutine for each connection, on Go's network poller.** This is what we had. Every packet that finds the process idle wakes a thread, and every request costs a second read, which finds the socket empty.
2. **The same goroutines, woken in rounds.** Each shard has an epoll set of its own, and looks at it just before it flushes. Commands would have waited for that flush anyway, so this adds no latency.
   While it keeps looking, nobody listens, and a packet wakes nothing. A short read counts as an empty socket.
3. **Rounds, and no goroutine between commands** (kept). A few goroutines take a round's connections in turn, which makes it an event loop.
   Before one of them starts on a connection, it makes sure that another has been started for the rest. So a reader may still block, in the middle of a large command or for a WATCH, and the sessions' code did not have to change.
   TLS needs no second path either: Go's passes a temporary error up, and can be read again.

| | design 1 | design 2 | design 3 |
|---|---|---|---|
| a gateway's cores for 45,000 requests a second, no TLS | 0.92 to 1.02 | 0.78 | |
| answered of 100,000 a second, with the gateway and its clients on four cores | 87,000 | 99,000 | |
| one gateway on the 32-core machine, 9,000 connections: CPU for a request | 42 µs | | 31 µs |
| the peak on nine gateways with TLS: a read's p99 over the floor, at the middle gateway | | +27 and +37 ms | +18 ms |
| and the CPU that readers gave to one collection | | 59 to 141 ms | 1 to 16 ms |

**We expected much more from the second, and next to nothing from the third.** A profile of the second has two thirds of the time in the kernel's TCP, with no function above 7%: it is cache misses on 9,000 sockets.
The scheduler and the channels together were a seventh of the gateway's time, which is all that an event loop could save. A reply that takes over 40 ms also costs a bare acknowledgement, which on loopback the reader pays for in full.

The third won for another reason. With the second, the p99 of each second was 9 ms over the floor for reads, except for every fifth second, when it was 30 to 60. `GODEBUG=gctrace=1` showed a collection in each of those.
While Go's collector marks, a goroutine that allocates must first do 64 KiB of marking, however little it allocates. That is nothing for a few goroutines. For 9,000 it is more than the whole heap, so every request paid, and the gateway stood still until the marking was over.
Readers cannot avoid allocating, since `crypto/tls` does so for each record. With a few goroutines for all connections, a collection takes as long as before, and requests go on beside it.

The first and the third design then ran alternately, three times each, with 40,000 requests a second on 9,000 TLS connections, and the gateway and its clients on four cores. Other changes lay between the two commits.

| in ms over the floor | the gateway's cores | write p99 | read p99 | read p99.9 |
|---|---|---|---|---|
| design 1 | 1.62; 1.62; 1.60 | 25; 77; 27 | 15; 60; 20 | 39; 122; 69 |
| design 3 | 1.16; 1.38; 1.23 | 19; 25; 18 | 13; 16; 12 | 20; 21; 17 |

We did not take a library. The event loops that we know of for Go replace `net.Conn` with callbacks or buffers of their own, and the gateway needs `crypto/tls` on top and the simulation's connections beneath.
Ours is a `net.Conn`, which `nettest.TestConn` checks, and where there is no epoll the connection is simply left to Go. We did not try `io_uring`: it would save the entries into the kernel, and not the work there.

## The load generator
Its pools were woken by every reply, at the expense of the gateway's write. A busy pool now sleeps for half a millisecond and then looks. That took a tenth off its CPU at best, and is included in every latency.

## One gateway at 250,000 a second
9,000 connections carry that rate only if a request takes 36 ms on average, and the floor is 29.2. The stand-in adds 1.7 ms, and we add 8.2. We tried to shorten the two waits that we know of, on the 32-core machine:

| | answered a second | the gateway's cores |
|---|---|---|
| as it is; two runs | 237,000 and 241,000 | 7.4 |
| a round of confirmation waits 0.25 ms for the other shards, which otherwise wait 2 ms for the next | 240,000 | 7.4 |
| rounds at least every 1 ms, and not 2 | 244,000 | 7.9 |
| both | 242,000 | 7.9 |
| both, with two shards and not four | 229,000 | 6.6 |

None of it gains enough to keep. The rest is spread over the crossings of the simulated links, the logs, and the writing of some 600 replies that become ready together. We did not time those stages apart.

## Why one machine stopped at 270,000
It is Little's law. The load generator may open 20,000 files, so it has 17,500 connections, each with one request under way. Across the three entry points the floor averages about 41 ms, so no server could answer more than 430,000 a second.
Offered more than they can carry, the pools go on until the machine is busy enough to add the rest: now 299,000 a second at a mean of 58 ms, with 24 of the 32 cores busy. That is why cores stood idle, and why giving each pool an epoll set changed nothing.

Index: speed, in the order of the work | an event loop against a goroutine for each connection: little CPU saved, but the collector no longer stalls the clients
