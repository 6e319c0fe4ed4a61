# Where a slow write's time goes

## The problem
After [the request path](request-path.md) five misses were left: a write's p99 at peak varied from 21 to 83 ms over the floor; at a tenth
of the peak it was 10, not 8; a site's catching up once took it to 233 ms; the executor ended near 300,000 writes a second; and so did our lead over etcd.

We put a clock on every stage of a write, in a build that was not kept, and traced the kernel's scheduler (`perf record -a -e sched:sched_waking -e sched:sched_switch`).
*Quiet* is a 32-core AMD EPYC virtual machine that ran nothing else, though its host did. *Shared* is a busy 32-core Xeon one. Waits are at nyc, in ms over the floor.

    bench/measure --accounts 2000000 --writes 150000 --reads 600000 --duration 10s      # the peak
    bench/measure --accounts 500000  --writes 15000  --reads 60000  --duration 7s       # a tenth

| stage, quiet, p50 / p99 in ms | a tenth | the peak |
|---|---|---|
| the generator sends late (the oldest request of a batch) | 0.7 / 1.4 | 0.7 / 2.4 |
| the gateway gathers (likewise) | 0.5 / 1.3 | 1.8 / 4.6 |
| the leader: from arrival to proposal, with one or two fetches | 1.0 / 2.4 | 2.7 / 7.8 |
| from proposal to release, less the round trip | 2.1 / 3.8 | 2.4 / 6.5 |
| of which a follower's sync | 0.6 / 1.4 | 0.6 / 3.1 |
| each of four crossings of a simulated link is late, p99 | 0.7 | 2.1 |
| the whole wait | 5.4 / 8.9 | 10.0 / 19.2 |

No stage owns the tail. In most seconds every one of them has a worst case of several milliseconds, even one that computes for 50 µs.

## The spread at peak
**We had blamed the shared disk, and were wrong.** Both earlier series had their unexplained bad run first, on a new virtual machine. So had ours: +71, and +23 for the same
binary right after. All of it came in the first three seconds. Syncs took 16 ms at most, while batches waited up to 107 ms in the leader, and the machine's CPUs waited
42 s for their host. We take that to be the host supplying memory that was never touched. With 32 GiB touched beforehand a first run gave +19, but on newer code, so that is no proof.
A busy host does the same at any time: see the [six runs](earlier-comparisons.md), where reads suffer too.

The disk did stall once, for 134 ms, as the kernel wrote back what the compiler had left. That was in a run without pre-written segments, which also had
slower syncs (0.8 ms against 0.5). So they stay. `sync` before measuring.

## Waiting for a core
Shared, in 1.5 s at a tenth: our threads waited over 3 ms for a core 573 times, with 11 cores idle on average. Linux had woken them on a busy core, where they wait out
the other's slice. With [slices of 100 µs](../internal/sched/turns_linux.go) it was 99 times.

| write p99, run by run | a tenth, quiet | a tenth, shared | the peak, quiet | cores at a tenth, quiet |
|---|---|---|---|---|
| usual slices | 11.0, 10.0 | 13.8, 12.9 | 23.3 | 9.4, 9.5 |
| short slices (kept) | 9.7, 9.8 | 10.0, 9.6 | 19.1, 18.5 | 9.2, 9.4 |
| and spare segments filled in step with the log (kept) | | | 17.4, 20.0 | |
| and precise timers for the gaps and the generator (`a903fa4`, removed) | 9.6, 10.2 | 11.0, 10.6 | 20.2, 19.5 | 10.3, 10.5 |
| those, with gaps of 0.3 ms | 9.6, 9.8 | | | 10.8, 10.8 |
| those, with gaps of 1 and 0.8 ms | 10.0, 10.1 | | | 9.0, 9.3 |
| those, with four threads for the links, not two (kept) | 9.1, 9.0 | | 16.7, 17.9 | 10.9, 10.7 |
| what was kept, on another such machine | 8.9, 10.6 | | | 10.2, 10.1 |
| and far sites sent their entries every 8 ms (`46f7342`, removed) | 9.4, 9.3 | | | 9.6, 9.5 |
| and the leader syncing every 4 ms (not committed) | 9.3, 9.2 | | | 9.5, 9.5 |

- **Wrong guesses:** that Go's timers cost us the 2 ms, and that five logs queue for one disk. Shorter gaps make more messages, which take back what the gaps gave; and
  with three logs syncing seldom, a sync still took 0.57 ms. Filling spares in step showed no gain beyond the noise either. It stays because it bounds a burst on a slower disk.
- **What short slices cost.** With the whole demo on two cores, at 12,000 writes a second, the median wait rose from 104 and 116 ms to 156 and 170, floor included.
  So they are asked for only with eight cores or more. An idle demo took 0.7 cores either way.
- The link simulator's queues held pointers, and each collection took 13 to 24 ms of its threads. Without them it takes 7 to 10.

**A tenth of the peak is still missed**, by 0.3 ms in the best run and about 1 in most. The median alone is over 5. What we have not tried is to take threads off the path,
by having the goroutine that makes a message write it too.

## Catching up
Quiet, at peak, 40 million accounts, a site killed and started 60 s later. In three runs it did not vote within a minute. **Its stores took 48 s to start.** Pebble's `Open` waits for
a compaction that begins meanwhile, and ours are large and [paced](account-storage.md). Only a store that died with one due shows it, which at peak is usual.
Compactions now fail while it opens, and begin again afterwards.

Once the stores did start, everybody's p99 rose to between 90 and 247 ms (on a busy host), as each of them warmed its cache on eight cores. One that nobody asks now uses one.
The site also [paces the log](../internal/lognode/catchup.go) to four times the speed at which it was written. In the two runs where only the log caught up, that took the worst second
from 96 ms to 88. The price is that a minute's absence takes 20 s to make up, however fast the links.

With all three, in one run: it voted 29 s after its start, and the worst second's p99, over all entry points, was 114 ms. The floor at lax is 68.
[A second round](catching-up.md) has the profile.

## The executor
Shared, a million accounts, no reads, offered more than it can take. One or two runs each, of 6 to 20 s.

| design | writes a second |
|---|---|
| before | 314,000 |
| A key is hashed once, by the connection's goroutine, and known by its place. A bucket of the overlay tells that a key is absent. The accounts of holds are looked up in bulk (`d1c7cdf`). | 364,000; 397,000 |
| the same on huge pages (not committed: 1.3 GiB more for five logs, and a trick with Go's heap) | 436,000 |
| A batch's records are loaded in bulk before it runs. | 397,000; 395,000 |
| Only 49,152 keys are fetched ahead (`c9ad60f`). Under overload the overlay had kept all that followed the oldest fetch, a quarter of a second. | 431,000; 441,000 |

Quiet, with hot merchants, it carried 375,000 with a p99 of 107 ms, and 440,000 when offered more. With even traffic it levelled off at 361,000. [The profile](earlier-measurements.md#profiles) is now flat.

100 times a batching client of etcd would be 987,000. That needs a microsecond a write, of which executing alone takes 0.8, and some 25 cores for the demo's stores.
The next step would be a second goroutine for prefetching, a third of the work; it needs an overlay that two can read. [Gateways that prefetch](who-prefetches.md) gained a fifth, at the price of a round trip.

Index: speed, in the order of the work | where a slow write's time goes: the scheduler, catching up and the executor
