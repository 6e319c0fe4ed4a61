# Where writes wait

**The problem.** At the peak on 40 million accounts, a write's p99 was hundreds of milliseconds over the floor, and nothing that a process reported said why. [The last search](payments-beside-a-slow-store.md) needed a patched binary, and an operator has none.

## The meters

A log now reports three things, which [the manual](../docs/monitoring.md#where-writes-wait) explains: the time of each sync, the time from proposing an entry to its release, and how its executor's time divides among nine states. `bench/measure` prints what they gained during a load.

| question | chosen | rejected, and why |
|---|---|---|
| Count the time at each gate, or the commands that meet it? | Time. The states add up to one second a second, so the largest is the bottleneck. | A count says nothing of how long a gate stayed shut. |
| Who reads the clock? | The goroutine that drives the sequencer, twice a step. The sequencer only names the gate. | The sequencer reads no clock, so that its tests are exact. |
| When is a wait booked? | Also at each request for the status. | At its end only. A stall would then be invisible for as long as it lasted. |
| Which clock? | The process's timers, but for releases, which go by the leader's own time. | The clock that drills bend would hide waits. |

The state `records` needs care. It counts whenever the first batch of some gateway lacks a record, although the executor may have nothing else to do, so it overstates a loss of throughput. It does not overstate that batch's wait.

The lead had moved in most runs because the leader's copy "has a hole", and no line said which store had made it. A log now writes an event with the store and its fault.

## What they showed

A model ran `b338a699` three times on a virtual AMD EPYC with 32 cores and one disk. It has accounts in sorted files, and none of the store's later changes. Every balance was right, and no write waited 1 s.

    bench/measure --accounts 40000000 --pipeline --day 0 --writes 150000 --reads 600000 --duration 120s

| | run 1 | run 2 | run 3 |
|---|---|---|---|
| a write's median over the floor, ms | 12.5 | 13.9 | 12.5 |
| a write's p99 over the floor, at the worse of nyc and lax | 174 | 708 | 203 |
| a read's | 34 | 39 | 23 |
| a sync's median; p99; longest, at most | 1; 30; 300 | 1; 45; 750 | 1; 35; 300 |
| a release's median; p99, at most | 30; 200 | 30; 300 | 30; 200 |
| the executor's seconds: running; records; stores | 57; 25; 0 | 59; 24; 0.2 | 57; 25; 0 |
| cores of the logs; the stores; the gateways | 4.9; 6.8; 2.4 | 4.8; 6.3; 2.5 | 4.6; 5.9; 2.3 |
| how long the machine's CPUs waited for the host's, s | 8 | 147 | 5 |

- **The tail is the logs' syncs.** A script read the meters each second. Each of the 18 worst seconds that it printed for a run had a sync of over 50 ms, and a release that was about as late as the writes. In a median second the longest sync took at most 15 ms, and the p99 of all writes at most 90, where the highest floor is 68.
- **The bad seconds come in groups, about 30 s apart,** and the disk then takes hardly more bytes than usual. That fits the stores' flushes and merges, which hand it much at once.
- **No gate of the executor matters at this load.** It runs for 46% of the time, which is 3 µs a write, and so would end near 330,000 writes a second of this mix.

## After the store's other changes

Three more runs, on another machine of that kind, had `1b9e77a0`. It adds [folded postings](folded-postings.md), the store's table, the smaller index, steady writes to the disk, saved sums, [the windows](one-flow-control.md), and cards and limits. The two builds did not alternate, so small differences mean nothing. Every balance was right.

| | run 1 | run 2 | run 3 |
|---|---|---|---|
| a write's median over the floor, ms | 12.7 | 12.6 | 12.1 |
| a write's p99 over the floor, at the worse of nyc and lax | 154 | 153 | 131 |
| the slowest write there | 444 | 412 | 536 |
| a read's p99 over the floor | 25 | 17 | 14 |
| a sync's median; p99; longest, at most | 1; 20; 200 | 1; 20; 200 | 1; 15; 300 |
| the executor's seconds: running; records | 66; 35 | 67; 34 | 67; 35 |
| cores of the logs; the stores; the gateways | 4.7; 5.5; 2.3 | 4.4; 4.8; 2.3 | 4.4; 4.7; 2.3 |
| MB/s that the logs; the stores wrote | 151; 254 | 150; 255 | 151; 253 |
| elections after the first, and changes of the voting set | 0 | 0 | 0 |
| how long the machine's CPUs waited for the host's, s | 5 | 4 | 3 |

- **A write's p99 misses its goal of 50 ms threefold, and the cause is still the logs' syncs.** Freed blocks now reach the disk at 60 to 190 MB/s, where they came in bursts of up to 800. Yet groups of bad seconds still come every 35 s or so, at the usual rate of bytes. So pacing did not remove them. [Steady appends alone stall that disk alike.](stalls-of-the-virtual-disk.md)
- **The lead no longer moves.** We never saw a hole with the new event, so its cause in the old store is unknown.
- **The executor runs a sixth longer than before,** while the leader's process takes the same 2.0 cores. [The cause](leaders-path.md) was a second fetch for each LOOKUP of an ended hold.
- **The logs write 150 MB/s, against about 140 before.** We did not find out why either.

## Alternately with release 1.3.0

`958bcef6` and the release then ran in turn, on a quiet machine of that kind, whose CPUs waited 3 to 11 s for their host. Every balance was right. Latencies are in ms, over the floor at the worst entry point.

| | gate | release 1.3.0 | `958bcef6` |
|---|---|---|---|
| a write's median | | 39.9; 44.6; 45.6 | 12.2; 11.8; 11.3 |
| a write's p99 | 50 | 2,719; 1,170; 373 | **85; 140; 99** |
| the slowest write, with the floor | | 2,959; 1,474; 610 | 255; 422; 256 |
| a read's p99 | 30 | 5,099; 238; 2,455 | 14; 18; 14 |
| cores of the logs, the stores and the gateways together | 10 | 17.1; 19.2; 20.0 | **11.4; 11.1; 10.7** |
| MB/s that the logs; the stores wrote | | 130 to 136; 367 to 374 | 147 to 150; 252 to 255 |
| the executor's seconds: running; records | | | 56 to 59; 30 to 31 |

The gates for a write's p99 and for the cores are still missed. The executor is back at what it took before cards and limits, and the logs still write 13% more than the release's.

**A wrong guess:** we suspected that a log's sync waits for the file system's journal. But segments are written ahead and used again, so a sync changes no metadata.

Index: speed, in the order of the work | the meters of the logs, and what they showed at the peak
