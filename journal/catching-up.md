# What a returning site costs the others

## The problem
After [the first round](tail-waits.md#catching-up), one miss was left. About five seconds after a site's start, the p99 of writes was 75 ms over
the floor for two seconds, where 50 is allowed. Nobody had profiled it.

All runs here are at peak, on a 32-core Xeon virtual machine that **also ran compilers and tests**, on up to a dozen cores.
A wait is the p99 of all writes in one second, in ms over the floor at lax.

    DURING="3 kill sea; 63 start sea" PROGRESS=1 bench/measure --accounts 40000000 --writes 150000 --reads 600000 --duration 112s

## The profile
`perf record -a -g`, for the 23 s after the start, with 20 million accounts. The returning site took five to six cores, where a follower takes two.

| share of one of its stores | |
|---|---|
| warming the cache | 30%, of which 12 went through the whole window for each partition |
| writing layers to Pebble, on one goroutine: this limits the replay | 23% |
| applying entries | 16% |
| the sweep, searching the window | 11% |
| flushes and compactions | 9% |
| page faults, within the above and beside them | 10%, mostly in the first eight seconds, as the site's stores grow by 3.5 GB |

The leader spent under 0.3 cores on reading and sending old entries. A build with a clock on each stage, which was not kept, showed where a write waits:

| p99 in ms | site away | catching up | a bad second |
|---|---|---|---|
| in the leader, until it is executed | 7 | 29 | 74 |
| of which one fetch | 3 | 9 | 23 |
| from proposal to release | 29 | 39 | 46 |
| the leader's sync | 2 | 7 | 7 |
| idle cores | 7.5 | 3.6 | 3.7 |

Each column is one second. The leader's executing goroutine is busy half of the time, so whatever slows it makes a queue. And what slows it is mostly
that **the returning site shares its cores**. Over 512 seconds of four runs, the median of those seconds' p99 was:

| idle cores | under 4 | 4 | 5 | 6 | 7 | 8 or more |
|---|---|---|---|---|---|---|
| site away | 51 | 35 | 29 | 24 | 20 | 19 |
| catching up | 64 | 45 | 39 | 32 | 26 | |

So about 10 ms is the catching up itself, and the rest would come with any other work of that size. The run that missed had used 22 cores before the site
returned. [On separate machines](../docs/capacity.md) the worst second was 54.

## Designs
| | what came of it |
|---|---|
| The sweep leaves out the window (kept, `56ad0e1`). It only threw away what it found there, and the writer waited for its lock. | from 0.6 cores to under 0.1 |
| The cache warms at half speed for its first ten seconds (kept, likewise). | the site took 4.8 to 5.6 cores in those seconds, against 4.8 to 6.6 |
| At half speed for as long as the store is behind. | Given up: a site can get the lead ten seconds after it has caught up, and then needs its cache. |
| Warming from the window's floor, so that there is no window to search and sort. | That search vanished, and `TestTheCacheIsWarmBeforeAnyRead` failed: a bucket with a later deletion refuses older values. [A list for each partition](../internal/store/mvcc/segment.go), made for `SCAN`, shortens it instead. |
| The log at three times the speed of writing, not four. | No fewer cores, and one second of 106. A store first replays what its own log has, unpaced. To pace that would slow every restart. |
| The usual slices, or `SCHED_BATCH`, for stores that nobody reads, switched at random every 2 s. | Medians of 29 and 34, against 35 with short slices, over 8 to 11 seconds each; the worst seconds were worse. With the site away: 19, 21 and 19. |

Only the first two were committed. **Wrong guesses:** the disk, though one stall of it did cause a second of 218; the growth of the leader's heap, whose
page faults took under 0.1 cores; and fresh memory. This machine's host supplies that at only 400 MB/s a thread, but two threads that did nothing else left the waits as they were.

## Old against new
`dbddf2b`, and the same with the two changes, alternately. In the last pair six more threads read memory at random, to use up the spare cores.
**The other work happened to be lighter in every run of the new version**, so the waits flatter it. Its cores are an estimate, good to about two.

| run by run | old | new |
|---|---|---|
| cores of other work | 3; 8; 1; 7 | 1; 2; 0; 5 |
| seconds until it votes | 29; 36; 26; 39 | 26; 26; 26; 26 |
| the site's CPU seconds until then | 157; 178; 145; 179 | 132; 122; 140; 128 |
| the median second | 18; 35; 16; 28 | 18; 16; 20; 23 |
| the worst second (target 50) | 46; **75**; 39; **58** | 26; 23; **52**; 40 |
| seconds over the target | 0; 2; 0; 3 | 0; 0; 1; 0 |

The site now votes as early as the log's pace allows, in every run. **The miss is not shown to be gone:** one second of about a hundred was 2 ms over,
on an otherwise idle machine, and we do not know why. The machine on which it was first seen has not been measured again.

Index: speed, in the order of the work | what a returning site costs the others, and why
