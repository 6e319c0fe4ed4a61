# Wake-ups: the cost that does not depend on the load

## The problem

At a hundredth of the peak the servers took 8.5 to 9.5 cores, which is half of what the peak took. The goals were 2 cores there and 0.4 when idle.
A read by a client that waits for each answer should take 1 ms when there is no distance, and many stores should cost no more than 3 ms at the p99.

**The read's goal is met. The others are missed,** although low load now takes about half as much.

The *quiet* machine below is a virtual AMD EPYC with 32 cores that ran nothing else. Each run started a new demo, and measured 4 s of this load, or 3 s without any:

    holdout bench --dir demo --pipeline --day 0 --accounts 50000 --writes 1500 --reads 6000 --duration 6s

The peak had a million accounts. CPU time comes from each thread's `schedstat`, wake-ups are voluntary context switches, and writes are `syscw` in `/proc/PID/io`.
Every audit passed. Runs this short give sound counts and medians, but only rough tails.

## What we counted

| a second, at a hundredth, before | cores | thousand wake-ups | thousand writes |
|---|---|---|---|
| the leader's log | 1.9 to 2.1 | 23 | 16 |
| four other logs | 2.8 to 3.1 | 47 | 19 |
| the leader's two stores | 1.0 to 1.1 | 13 | 8 |
| eight other stores | 0.6 to 1.0 | 8 | 2 |
| three gateways | 2.2 to 2.5 | 30 | 17 |

That is 16 wake-ups for each command, and 75 µs of CPU for each wake-up, whatever the kind of process. The commands' own work is under 0.2 cores.
The runtime's source explains why there are twice as many wake-ups as writes:

- A message that arrives wakes one thread. Each goroutine that it then makes runnable wakes another, if a processor is idle. Every frame that we sent went through such a goroutine.
- A timer wakes about five. The network poller waits in whole milliseconds, so it wakes too early and then too late. The monitor thread wakes twice, and a spare thread once. So our gaps of 0.5 ms lasted over 1 ms.
- During a blocking system call, the monitor wakes every 20 µs for the first millisecond.

The log's segments were already written ahead and recycled, so a sync had nothing to gain there.

## What we changed

| commit | change |
|---|---|
| 1443f091 | The goroutine that sends a small frame writes it. Under TLS, a writer beneath the encryption keeps what the socket does not take, because a TLS write that fails cannot be repeated. |
| 7426fcb3 | Gaps grow with the messages that are under way. Timers share one timerfd. One goroutine runs the light rounds of all shards, and waits briefly for their readers, whose commands could otherwise miss that round. |
| 64abf0d9, f9d47df2 | The log tells the scheduler at once that its write and sync will block. |
| 8a053b3c | A follower feeds an unread store every 40 ms, and a store with a waiting fetch asks at once. Small entries are sent without a hand-off. |
| 3ca329cc | Four of five confirmation rounds go only to the quickest quorum. |

The first four commits were measured together, alternately with `b4aeb005`, on the quiet machine. Waits are in ms over the floor, at nyc.

| run by run | before | after | goal |
|---|---|---|---|
| idle: cores | 0.81; 1.15; 1.00 | 0.77; 0.84; 0.87 | 0.4 |
| thousand wake-ups a second | 22; 23; 23 | 15; 15; 16 | |
| a hundredth: cores | 9.4; 9.5; 8.5 | 4.9; 4.9; 5.3 | 2 |
| thousand wake-ups a second | 123; 118; 127 | 77; 78; 77 | |
| thousand writes a second | 63; 62; 66 | 41; 41; 40 | |
| a write's p50 | 4.8; 5.2; 4.4 | **5.7; 5.8; 6.3** | |
| its p99 | 10.3; 8.5; 7.4 | 9.3; 9.1; 10.4 | |
| the peak: cores | 19.6; 16.9; 17.1 | 17.6; 14.2; 15.7 | 6 |
| a write's p50 | 11.9; 10.6; 10.2 | 12.6; 9.6; 11.6 | |
| its p99 | 34; 42; 32 | 58; 19; 39 | 10 |
| a read's p50 | 6.5; 6.0; 6.0 | 5.7; 4.9; 5.2 | |
| one client, `--no-delay`, one run: the median GET, ms in all | 2.61 | 0.72 | 1 |
| the median SET | 2.38 | 1.94 | |

**The price is about 1 ms on a write's median at low load,** because across a continent the gaps now settle at 2 ms.

Each step alone was counted only on four shared cores, idle, in one run. Those cores are too few to compare CPU time under load.

| thousand wake-ups a second, idle | all servers | four followers' logs |
|---|---|---|
| before | 19.8 | 9.0 |
| with direct writes and the shared timer | 16.4 | 6.9 |
| and with the announced sync and the lazy feed | 12.8 | 4.2 |

Later runs, after 11bc1654, changed one thing at a time. All are at a hundredth of the peak, on the quiet machine:

| | cores | thousand wake-ups | thousand writes | a write's p50 | its p99 | a read's p50 |
|---|---|---|---|---|---|---|
| every round asks every host; two runs | 5.1; 5.0 | 74; 74 | 41; 41 | 6.1; 5.9 | 9.8; 9.0 | 3.0; 2.8 |
| **most ask the quickest quorum** (kept); one run | 4.85 | 72 | 38 | 5.8 | 9.3 | 3.0 |
| the same with gaps of 5 ms; one run | 2.7 | 43 | 21 | 8.5 | 13.5 | 4.3 |

Asking fewer hosts gains only 0.2 cores. Gaps of 5 ms nearly reach the goal for CPU, but add 3 to 4 ms to every payment, and a payment's p99 matters more. `sched.LongestGap` is the constant to change if that judgement changes.
Putting the log's write into the same blocking call as its sync took the followers from 28,000 wake-ups to 24,000, with no gain in CPU that we could see.
Ten times this load takes only 5.7 cores, with a write's p99 at 10.2. So almost all that is left is still the fixed cost. An idle cluster now takes 0.88 cores and 18,000 wake-ups.

## Many stores

At 15,000 writes and 60,000 reads a second, in one run each:

| stores at each site | cores | thousand wake-ups | a write's p50 | its p99 | a read's p99 |
|---|---|---|---|---|---|
| 16, before | 19.4 | 217 | 9.6 | 23.8 | 14.1 |
| 16, after the first four commits | 15.4 | 170 | 8.1 | 15.1 | 9.2 |
| 2, after all | 5.7 | 75 | 6.7 | 10.2 | 5.9 |

**Sixteen stores are now 5 ms behind two, against a goal of 3.** We had expected the feed to be the main cost. But at the leader's site every store is being read, so none can be fed lazily,
and most of their messages are fetches and answers: each of a gateway's reads is divided among all stores. Only answering reads of accounts from the leader's memory would remove those.
The other sites' 64 stores take 3.1 cores, of which about half is what they would take when idle.

We did not measure 64 stores. One run with 32 at each site took 20 cores and had a p99 of over 100 ms, but another site than the usual one led for part of it, so it cannot be compared.

## A trap: nobody was left to poll

We first thought it pure gain that the monitor thread could sleep. But the thread that the network poller wakes runs its goroutine itself, and no other thread polls until the monitor notices.
The monitor sleeps until the next of Go's own timers, and we had taken away the frequent ones. So one handler that ran long could hold up every tick and heartbeat of its process.
We found that by reading the runtime, and `TestATickerGoesOnBesideAGoroutineThatThePollerWokeAndThatNeverBlocks` then saw a ticker stop for 30 s.
Each ring of the kernel's timer now sets a Go timer 30 ms ahead. That costs an idle cluster about 3,000 wake-ups a second, and is in the runs after 11bc1654.

## Designs that lost

- **One thread for each process** (`GOMAXPROCS=1`) ends all hand-offs between threads. At a hundredth it took 4.5 cores with the old code and 3.1 with the new, in one run each.
  But a write's p99 rose to 39 and 27 ms. We had meant to vary the number of threads with the load, and did not build that after seeing these tails.
- **No gaps at all** was only calculated. Each write would be an entry of about 25 wake-ups, and each read would cost 14. That is 120,000 a second even if no goroutine handed anything on.
- **One message under way at a time** needs no timer, but adds half a round trip to each wait. It was not built.
- **A rest after each write to a store,** for sites with many stores, was removed by 8a053b3c. Each rest cost a timer, and a gateway now sends only one read in 2 ms anyway.

## The floor, and what is left

With one thread there was one wake-up for each write, and the pair cost about 80 µs. That is the floor for a message on this machine, where waking a core means leaving the virtual machine.
So 2 cores pay for 25,000 messages a second. Clients' replies and failure detection take about 10,000 of those. Reaching the goal takes longer gaps, or fewer messages for each batch.

An idle cluster makes 6,000 writes a second: heartbeats, probes, greetings, the stores' reports, and pulses on several hundred connections. At 80 µs each that is 0.5 cores, so its goal cannot be met without sending fewer.
We left them alone, since they set how soon a failure is noticed.

These hand-offs remain, and each costs a wake-up: from a connection to a store's fetch worker or applier, to the sequencer, to the log's disk and feeds, and to a gateway's readers and writers.
A store could answer on the connection's goroutine when every key is in its cache.

Index: speed, in the order of the work | what messages and timers cost in threads woken, gaps that follow the round trip, and why one thread a process lost
