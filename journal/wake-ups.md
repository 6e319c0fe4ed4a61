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

## A trap: nobody was left to poll

We first thought it pure gain that the monitor thread could sleep. But the thread that the network poller wakes runs its goroutine itself, and no other thread polls until the monitor notices.
The monitor sleeps until the next of Go's own timers, and we had taken away the frequent ones. So one handler that ran long could hold up every tick and heartbeat of its process.
We found that by reading the runtime, and `TestATickerGoesOnBesideAGoroutineThatThePollerWokeAndThatNeverBlocks` then saw a ticker stop for 30 s.
Each ring of the kernel's timer now sets a Go timer 30 ms ahead. The figures above are from before that.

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
