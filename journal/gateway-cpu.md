# The gateway's CPU for a pipelined command

[GETs of short values are now merged too](one-flow-control.md#rates).

## The problem
A pipelined write cost a gateway about 3.3 µs, and a read cost 3.6 to 4.6 µs over gateway and store. The goal for a read is 1 µs.

The roofline for a write is about 0.23 µs: 190 bytes through a socket and TLS, and 60 ns to parse them. A read moves about half as many bytes, and adds a hash and
one batched wait for memory at the store, so we put it at 0.3 µs for both processes. Both are estimates, and both leave out the cost of waking threads.

**A read now costs about half of what it did, and still misses the goal. A write has gained about a sixth, and is six to thirteen times its roofline.**

Unless it says otherwise, a figure is from four cores of a busy virtual AMD EPYC machine, without TLS:

    SECONDS_EACH=2 bench/onesite bench/percommand --accounts 200000 --plain-keys 0 --writes 0 --reads 500000 --then --writes 120000 --reads 0

## What the profile showed
It was flat. Of a read's 2.6 µs, 0.75 went to parsing and staging, 0.6 to evaluating, 0.35 to completing and rendering, and about 0.2 each to system calls, admission and sending.
Locks, channels and clocks were already used once for a batch. The rest was a hundred small steps for each request, on a structure of some 350 bytes that passes between four goroutines.

## Each change alone
The builds ran in turn, three times. Each row includes those above it.

| the gateway's µs, run by run | a read | a write |
|---|---|---|
| before (`b4aeb005`) | 2.26; 2.51; 2.38 | 3.54; 3.75; 3.75 |
| a command is parsed where it lies in the buffer (`287e136f`) | 2.37; 2.19; 2.59 | 3.41; 3.21; 3.63 |
| a request is copied less often, and priced without unpacking it (`209eb4da`) | 2.30; 2.04; 2.19 | 3.35; 2.67; 3.13 |
| **pipelined BALANCE commands are merged** (`ca2dd7a1`) | 1.13; 1.27; 1.36 | 3.46; 2.96; 3.09 |

The store added 0.46 to 0.58 µs to a read in all of these, so a read takes 1.6 to 1.9 µs over both. In one run at a calmer time it took 0.83 + 0.35, on 2 million accounts.
On 32 cores, one gateway carried 3 million reads a second at 1.24 + 0.50 µs, with a p99 of 19 ms.

### Merging
Shaving the steps gained little, so we made them fewer. Up to fifteen BALANCE commands that arrive together [travel as one](../internal/gateway/session/merge.go), and its reply is cut into theirs.
The limit keeps the price of the merged command within the ordinary budget. Nothing below the session had to learn a new kind of request, but everything that counts commands had to count these in full:
the windows, the connection's profile, the counters and the fair queue. A turn in that queue is four commands, so a connection that goes beyond it pays that back in its next turns.

We rejected merging only while nothing waits. It needs none of that accounting, but the gateway's capacity would then halve just when it is overloaded.

Writes are not merged. Each can be parked, deferred, joined by its retry or answered UNKNOWN by itself, so a request of many writes would need all of that state inside it.
That is the next design to try. Other reads are not merged either: a GET is priced by a guess at its value, which differs from one command to the next.

### Writing replies without waking a thread
At the rates above, a write costs twice what it does on one full pipeline, which is 1.4 µs at 440,000 a second. We put the difference down to wake-ups and system calls for each round.
Each frame of replies woke up to one thread for each connection. Now up to eight light chunks are [written at once](../internal/gateway/delivery.go), and the socket keeps what the kernel does not take.

| the gateway's µs a command, run by run | without | with (`489c3b3b`) |
|---|---|---|
| 50,000 writes and 200,000 reads a second | 2.43; 2.55; 2.51 | 2.35; 2.40; 2.49 |
| a hundredth of that | 157; 160; 157 | 113; 147; 116 |

The other processes were also about 14% cheaper in the two best runs at the low rate, so the gain there is nearer to a tenth than to a quarter. We had expected a fifth at the high rate, and got about 3%.

## What gained nothing
- **Passing tickets, replies and drafts by reference** (`ed015c5e`). Their copies stood out in the profile, but a transfer on one full pipeline took 1.40 and 1.41 µs, against 1.46 and 1.40. We kept it, since it is no more code.
- **Evaluating up to 1,024 merged reads under the mutex,** to save a wake-up. A read took 1.04 and 1.05 µs, against 0.93 and 0.95. That was a change of one condition, `manyReads`, and was not kept.

## What is left
Of a transfer's 1.35 µs in the profile of one full pipeline:

| | µs |
|---|---|
| the protocol, and packing the command | 0.28 |
| the session's checks, and staging | 0.20 |
| admission and dispatch | 0.15 |
| making the batch | 0.13 |
| taking the reply and rendering it | 0.22 |
| system calls, the scheduler and the collector | 0.37 |

A command still makes one allocation, for its bytes. The store's side of a read was not changed: it already loads its cache's buckets in batches, and that wait is its largest item, at 0.09 µs.

**The store's figure holds only while its accounts fit its cache.** With 10 million accounts on one store of the default 1 GiB, a read cost that store 5.8 µs, mostly in Pebble.
Values of over about 130 bytes are never in that cache. With 5% of such plain keys, the same store collapsed under the peak, and two thirds of its time for reads went to loading whole Bloom filters again.
Pebble's cache has since been given a share for blocks that memtables cannot take. We have not repeated that run.

## The load generator
It took 3.4 µs for a write and 2.2 for a read, on 3 million accounts. Each request read the clock twice and took its source's lock, and each account cost a wait for its books and another for its lock.
Now a batch takes one lock and one reading of the clock, and loads all its accounts at once. An account and its lock share a cache line, on huge pages, which takes 64 bytes where it took 48.
In the next run, on 2 million accounts, it took 1.2 µs for a write and 0.7 for a read. We did not measure these changes separately. Thin batches cost more: 2.1 to 2.7 µs for a write in the runs above.
`go test ./internal/lab/load -run - -bench Requests` gives its work without sockets, which is 0.79 and 0.55 µs.

On 32 cores, against [the stand-in](../bench/standin), it offered and audited 1.5 and 3 million plain transfers a second on 10 million accounts, for 4 s each.
Before being sent, 99% had waited at most 1.2 and 2.1 ms. The faster run took 37 core-seconds with its two readings of all balances, so at most seven cores.

Opening 10 million accounts takes about 50 s. We suspected the budget of large reads, and read them ten at a time (`f421d224`).
A test with a gateway that refuses some commands then never got through a chunk, since one refusal in a hundred commands failed it. The opening was not visibly quicker, and we took the change back.

Index: speed, in the order of the work | merging pipelined reads, what else was tried at the gateway, and a cheaper load generator
