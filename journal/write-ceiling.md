# What limits five sites to about 550,000 writes a second

## The problem

By itself the executor takes 0.5 µs for a transfer. Yet five sites carried only 410,000 to 520,000 writes a second, and no process
looked full. The goal is 1.5 million. At the peak, the writes' p99 also rose to 200 ms or more after about 2.6 million payments.

The limit turned out to be two goroutines of the leader's log. **It has not been lifted.** One long pause was removed on the way.

## How it was measured

The demo and the load shared one virtual machine with 32 AMD EPYC cores. Each run had a fresh cluster, and passed its audit.

```sh
holdout bench --pipeline --day 0 --warmup 0s --accounts 1000000 --writes 1500000 --reads 0 --duration 10s
```

That is the usual mix. "Plain transfers" adds `--holds 0 --plain-keys 0 --repeats 0`. A temporary patch on fd22c086 and the
commits just before it sampled the budgets, windows and queues, and recorded the steps of the servers that took over 25 ms.
The host had other tenants. A run is called noisy below if the machine's cores waited for the host's for over 20 s in all.

## The budgets and windows are not the limit

Our first guess was the gateway's budget for ordinary writes. A transfer is charged about 260 bytes, and each of six shards
is sure of 24 MiB/s, which gives about 580,000 a second. That is close to the measured rate, but by coincidence.

| Setting, one run each | Usual mix, writes a second | Plain transfers |
|---|---|---|
| unchanged | 142,000 and 344,000, both noisy | 543,000 |
| the budget tolerates a delay of 100 ms instead of 20, but its rate stayed at 24 MiB/s | 511,000 | not run |
| the budget is at least 96 MiB/s | 480,000, perhaps noisy | not run |
| the same, and the fixed windows of the stream, the sequencer and Raft are four times as large | 534,000 | 568,000 |

With the larger budget no command waited for it, and the rate rose by under 5%. So the budget stays as it is.
It will be the next limit once the leader is faster.

The queue stood in front of the executor: 7 MB of batches waited there, while only 2 MB of entries were unreleased, of 32 MiB allowed.
In the quiet runs above, neither the voters' congestion nor the stores' lag held the sequencer back. The link simulator used 0.8 of its four cores.

## The first limit is the executor's goroutine

The leader's process used 3.3 to 3.8 of its eight cores, which hid that this one goroutine ran for 85 to 87% of the time.
It takes about 1.6 µs for a plain transfer there, three times what it takes by itself. These are parts of two profiles of 5 s:

| | Usual mix, noisy | Plain transfers, with huge pages for the index |
|---|---|---|
| the whole goroutine, `reign.serve` | 4.27 s | 4.37 s |
| running the commands, `Executor.RunPart` | 3.04 s | 3.20 s |
| `Overlay.Find` and `Overlay.Prefetch`, mostly within that | 1.02 s | 1.68 s |
| allocation | 0.58 s | 0.29 s |

The overlay had 80 to 300 MB in these runs, against 8 MB under a light load, so it no longer fits the processor's caches.

## The second limit is the goroutine that updates the resident tables

The overlay must keep all that the resident tables lack. With plain transfers, those were 670 to 1,360 ms behind, while the stores were
only 50 to 75 ms behind. That lag is why the overlay is so large.

It also leads to a cliff. At `OverlayBytes`, the sequencer drops what the stores have, and can then no longer use the tables.
It lists each batch again and fetches every record. In the runs in which such fetches began, the rate fell to between 320,000 and 390,000 a second in the worst second.

In the profile of the usual mix, `runMemory` ran for only 42% of the time and was still 230 ms behind, so it seems to wait.
It may wait for the lock that it shares with `Cache.Supply`, or for an entry that a feed is decoding. That was not measured.

The next things to try are, in this order:

1. Take a profile of where `runMemory` blocks.
2. Let the sequencer wait for the tables as it waits for the stores, with a bound, so that tables which have stopped cannot stop writes.
3. Raise the budget.

## A pause of 0.4 s when the overlay's index doubles

Every write waits while the index is rebuilt. The new lines are read before they are written. We infer that each fresh page so faults twice,
once to map the shared page of zeros and once to replace it. Three versions ran in turn, with plain transfers for 7 s:

| Version | Longest rebuild in each run | Writes a second |
|---|---|---|
| unchanged | 523 (noisy), 351 and 408 ms | 310,000 (noisy), 544,000 and 567,000 |
| ask for huge pages, and populate them, from 16 MiB on | 55, 64 and 59 ms | 456,000, 475,000 and 540,000 |
| **write zeros to the lines first** | 62, 75 and 75 ms | 509,000, 500,000 and 573,000 |

We chose the last. It is one line, and keeps system calls out of a package that does no I/O.

**It does not raise the rate, and under such an overload it may lower it by up to a tenth.** All six runs without the pause reached the cliff
described above, and none of the three with it did. The likely reason is that the pauses gave the resident tables time to catch up.
We prefer not to stop every payment for 0.4 s, and the cliff needs its own fix either way. The usual mix was not measured with this change.

## The spike at the peak is not caused by the spill of the ids table alone

The guess was that all stores spill their tables of ids at once. They do, but that alone does little harm. Two runs had
10 million accounts, and 150,000 writes and 600,000 reads a second. The p99 is that of each second, and includes the floor.

| Run | Cores waited for the host | All ten stores spilled at | Writes' p99 |
|---|---|---|---|
| 60 s | 231 s | 19, 36 and 53 s | 111 to 220 ms from 18 to 29 s; at most 87 ms at the later two spills |
| 32 s | 2 s | 19 s | 80 to 88 ms for 30 s, and then 96 and 103 ms while two stores wrote back |

So there was no spike on a quiet host. On the noisy one, it came at the same point as before, and the stores' applying and fetching were slow together.
Something at that point may be more sensitive to a busy host, such as the first use of fresh memory. The cause is not proved, and one quiet run does not show that it is cured.
