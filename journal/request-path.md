# The request path

## The problem
The [baseline](baseline.md) took 17 cores for a tenth of the peak, and levelled off near 90,000 writes a second with a third of
the machine idle. Profiles showed two different limits. At low load the cost was per message. At high load it was the leader's one executing goroutine.

Two machines appear below. *Quiet* is a 32-core AMD EPYC virtual machine that ran nothing else; its host did, and runs that waited for it say so.
*Shared* is a 32-core Xeon virtual machine with other work on it. Runs are short and have 1 or 2 million accounts.

## The cost of a message
The changes in this table went in together (8efc7d7), so only their sum was measured.

| change | why |
|---|---|
| A gateway gathers for longer after a large batch than after a small one, and so does the leader after an entry. | An entry costs five syncs and some twenty messages, however small. The first command after a pause still leaves at once. |
| An append without entries is left out while entries flow. | Raft sends one for every commit, and each is answered. It is dropped outside the voting core, which already allows for loss. |
| Followers feed their stores every 10 ms; reports to other sites, and hellos, are rarer; pulses leave together. | Usually nobody waits for them. A read that falls back on another site's store waits up to 10 ms more, or 40 when idle. |
| Socket calls and the clock bypass Go's scheduler ([socket](../internal/net/socket/socket.go)). | An ordinary call wakes the runtime's monitor thread. The clock is still `CLOCK_BOOTTIME`. |
| The log drops a segment from the page cache before writing records to it. | Bulk writes leave large folios, and each small record dirtied a whole one. `write_bytes` fell from about 4,000 MB/s to 35. |
| Logs and gateways hold an untouched ballast. | They keep little and pass on much. It costs up to 256 and 128 MiB of garbage. |

The gaps use real timers, not the injected clock: one that stands still must not hold a batch back.

**Threads.** Quiet, a tenth of the peak, one run each (two for the middle row), at fe0241c:

| GOMAXPROCS | cores | write p99 over the floor | read p99 over the floor |
|---|---|---|---|
| 2 | 7.0 | 25 to 26 ms | 16 to 18 ms |
| 4 for logs and gateways, 8 for stores | 8.5 to 8.8 | 10 to 12 ms | 6 to 7 ms |
| 32 | 9.2 | 11 ms | 7 ms |

We had guessed that few threads would be a large gain. It is a small one, and too few cost far more than they save. The demo gives each
process a quarter of the machine. A process with a machine to itself is left alone.

**Idle**, pinned to two cores of the shared machine, side by side: the baseline took 1.03 and 1.11 cores, and 20bf852 took 0.54 and 0.57.
Nearly half of that is the logs, which sync an empty entry every 25 ms. Ticking more slowly would show expired keys for longer, so we did not.

## The executing goroutine
| design | its time for a write | carried |
|---|---|---|
| Go maps for the overlay and each batch's records (baseline) | over half of it in maps | 74,000 to 106,000, with the stores of the time (quiet) |
| Tables that neither copy nor delete keys (ecaec9c) | 6.0 µs, 3.2 of them finding what a batch lacks (quiet) | 150,000 with a backlog; 117,000 when offered twice that |
| The overlay searched for a batch at a time; keys listed once (629639f) | 3.7 µs (shared) | the peak |
| The listing moved to the connection's goroutine (9ab4f87) | 2.7 µs (shared, in a burst) | 316,000 in the best second |

`go test -run xxx -bench Transfers ./internal/lognode/sequencer` gave 3.7, 2.4 and 2.0 µs for the last three, one run each, shared.

**A wrong guess:** that the maps themselves were slow. The time was spent waiting for memory, one key after another, in three passes
over each batch, and our own table waited just the same. Now a batch's buckets are loaded in a loop whose loads do not depend on each other.
A batch runs against its own small table, which is refreshed from the overlay right before. After the first round only captures,
releases and transactions are looked at again, since only they can need a key that they do not name.

**Another:** that the gateway's window of 32,768 commands would bind in a burst. A connection's own limit of 8,192 did, and only at the
farthest entry point: lax stayed near 91,000 writes a second and a second behind, while the others waited 80 ms. That limit now follows the rate of answers.

## Where it stands
Quiet, at 20bf852. Waits are the worst of the three entry points, in ms over its floor. Every run passed its audit.

    bench/measure --accounts 2000000 --writes 150000 --reads 600000 --duration 15s

| run | write p99 | write p99.9 | read p99 | cores |
|---|---|---|---|---|
| a tenth of the peak, three runs | 11.2, 10.2, 11.2 | 15, 13, 15 | 7.2, 6.6, 7.1 | 10.2, 9.9, 10.2 |
| the peak, three runs | 52, 26, 26 | 71, 32, 37 | 17, 17, 17 | 14.2, 14.6, 14.9 |
| two sites (`DOWN="sea sjc dal"`) | 34 | 46 | 17 | 10.1 |
| one site | 18 | 24 | 11 | 9.3 |
| `--hot-payer 0.33` | 25 | 31 | 15 | 14.0 |
| `--hot-payee 0.33`, host busy | 59 | 73 | 36 | 15.1 |

- **Twice the peak for 10 s**, host busy: 260,000 to 302,000 writes a second, no wait over 0.92 s, and normal waits 2 s after its end.
- **The leader's site cut off at peak**, host busy: no wait over 1.56 s, and the backlog gone within 4 s of the cut. Shared: 1.46 s and 3 s.
- **A site back after 45 s away**, shared: it voted again before the run ended, under 30 s later. The worst second's write p99 was 112 ms, at a floor of 68.

After those runs the gaps were shortened, since cores were to spare. Shared, at peak, 8 s each, alternately:

| longest gap | write p50 | write p99 | cores of the logs |
|---|---|---|---|
| 3 ms | 11.3, 11.9 | 25.4, 25.2 | 2.6, 2.6 |
| 2 ms, and growing more slowly (chosen) | 9.7, 9.9 | 22.2, 25.5 | 3.0, 2.9 |

## What is missed
[A later entry](tail-waits.md) takes these up.

- Writes at a tenth of the peak are 2 to 3 ms over their aim of 8. The median is 5.5 ms over the floor, and it was 4.4 at a hundredth of the peak.
  That includes the load generator's own lateness (1.7 ms at p99) and the two gaps, which Go's timers round up to a millisecond. Precise timers were not tried.
- Writes at the peak are at their aim of 25 ms, not under it, and one run in three was far over. We did not find out why.
- There is one executor, so bursts above about 300,000 writes a second queue.

Index: speed, in the order of the work | making messages and the executor cheap enough for the peak
