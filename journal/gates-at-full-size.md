# Gates that had never been measured at full size

A model made these runs on virtual machines with 32 AMD EPYC cores, 128 GiB and one disk. Most are single runs, and none is left out. Latencies are in ms, over the floor at the worst entry point unless a table says otherwise.
The *wait for the host* is how long the machine's CPUs waited for the host's, in seconds, summed over a run. Every load of `bench/measure` and `bench/peak` passed its audit.

## Limits and references

The gate is that the peak is carried with limits on all 40 million accounts and a REF on every payment, with at most 25% more CPU and the default `log_memory`.

    bench/measure --accounts 40000000 --pipeline --day 0 --writes 150000 --reads 600000 --duration 120s --refs --limits

| | plain | both | references, for 60 s | limits, for 60 s |
|---|---|---|---|---|
| build | `d7baeb65` | `d7baeb65` | `44dded49` | `44dded49` |
| thousand writes a second | 150 | **138** | 150 | 150 |
| a write's median; p99 | 14; 109 | **7,820; 15,702** | 53; 754 | 16; 437 |
| a read's p99 | 25 | **3,925** | 2,268 | 236 |
| cores of the logs; the stores; the gateways | 4.9; 5.7; 2.5 | 4.6; **12.0**; 2.3 | 4.7; 9.7; 2.5 | 5.0; 9.8; 2.4 |
| MB/s that the stores wrote | 253 | 399 | 334 | 364 |
| GiB of the five logs | 14.5 | 21.5 | 14.6 | 18.1 |
| elections after the first | 0 | 10 | 0 | 0 |
| the wait for the host | 154 | 13 | 837 | 30 |

**The first try failed, with 44% more CPU, and the stores were the cause.** The gate had been written for the logs' memory, but the logs took no more CPU.
Profiles of all ten stores showed two causes. With limits, three tenths of their CPU went to fetches, since the accounts no longer fitted the table. With references, the garbage collector led the profile. [Two changes followed.](table-borrows-the-cache.md)

**With both changes the CPU is near the gate, but the peak is still not carried.** One run of `60d73e32`, whose host took 11 core-seconds, carried **143,000** writes a second. A write's median was 4.6 s and its p99 **11.6 s**, and there were eight elections. The servers took 14.2 cores, of which the stores took 7.1. That is 18 and 27% more than in [two plain runs](three-versions.md) on the same machine.
The disk now seems to be the limit. The servers wrote 566 MB/s, against 400 for plain payments and about 635 when saturated, and a sync's p99 was 200 ms, against 15 to 25. This load has not run with a disk for each site.

## Slow parts

    holdout-lab drill slow/each --writes 150000 --reads 600000 --accounts 40000000 --pipeline

The gate is that from 3 s after a fault, a write's p99 is within 50 ms of the usual. This is one run of `d7baeb65`, with a wait for the host of 12. Each cell has that p99 with the floor, and the usual one in brackets, at the entry point that lost the most.
**The run was stopped when its audit began, so it gives no verdict on the answers.**

| fault, for 18 s | at the leader | at a follower |
|---|---|---|
| a log's syncs take 500 ms | 215 (234); the lead moved after 1.2 s | 152 (181); dropped after 3.1 s |
| the stores' syncs take 500 ms | 152 (181); the lead moved after 3.3 s | **197** (98); dropped after 13 s |
| a store has a tenth of its cores | **394** (152); the lead moved after 1.5 s | 215 (197); dropped after 13 s |
| a log has a tenth of its cores | **1,327** (256); the lead moved after 1.6 s | **1,106** (256); never dropped |

**Four cases of eight met the gate.** Status reported a slow part in all eight. The usual p99 wavered between 98 and 256 ms, so the shared disk may explain the smallest miss, and may flatter the passes.

- **A starved log is the real fault.** The lead left it in time, yet the p99 was 2.0 s in the first second and stayed near 1.3 s. Its site was dropped only after 20 s. A starved follower did no harm for five seconds, and then did. We did not find what writes waited for.
- **The lead also moved once while only a follower's disk was slow,** 7.5 s after the fault. The reason was not kept.
- [What moves the lead](what-moves-the-lead.md) has changed since, and the drill was not run again at this size.

## Four empty sites

    go run ./bench/peak -empty -return-limit 240s -slice 20s

[The only earlier run](returns-after-the-new-store.md#at-full-size) made 10 million writes wait over 2 s, on a busy host and before [copies gave way](copies-give-way.md). This one had the servers of `d7baeb65`, and a wait for the host of 7.

**No write or read waited 2 s, and the slowest write took 0.9 s.** Each store copied 2.8 to 2.9 GB. A second site voted within 40 s, and all five after **95 s**, against a goal of 60. A write's p99 was 79 to 499 in each 20 s of the return, and the stores took 9.5 to 13.9 cores.
So a whole copy takes no longer at this size than a copy of the difference, which took 86 to 102 s.

## Throughput and CPU

| | gate | `d7baeb65` | `44dded49` |
|---|---|---|---|
| most writes a second, in thousands, for 30 s on 10 million accounts | 500 | **309** | **288** |
| the same with all files in memory | 800 | | **410** |
| a write's p99 at the peak's rates on those accounts, with all files in memory | 12 | | **18.0** |
| µs of CPU for a transfer, with three sites | 14 | **24** | **25** |

    bench/measure --accounts 10000000 --pipeline --day 0 --writes 900000 --reads 0 --duration 30s --give-up 1s
    DOWN="sea sjc" bench/measure --accounts 500000 --pipeline --day 0 --duration 10s --writes 300000 --reads 0 --holds 0 --plain-keys 0

**All four are missed.** The waits for the host were under 5. `TMPDIR=/dev/shm` puts the files in memory.

- **On the disk, the disk is the limit.** The servers wrote 620 to 630 MB/s on 13 to 14 cores, a sync's p99 was 300 ms, and the executor ran for only half of the time. It waited 5 and 10 s for the stores. The first run had five elections, the last because the leader's copy "has a hole", and the second had none.
- **In memory, the executor is.** It ran for 29 s of 37, and the servers took 24 cores, of which the stores took 16.

## Against Valkey

`bench/commands -for 1s` ran on one site of `d7baeb65` and on conda-forge's Valkey with `appendfsync always`, in turn, on a quiet machine.

| pipelined, thousands a second | Holdout | Valkey | share; the gate is 30% |
|---|---|---|---|
| PING | 2,077; 2,017; 1,505 | 3,234; 2,823; 2,505 | 64; 71; 60% |
| GET of 100 bytes | 629; 618; 572 | 1,549; 1,475; 1,189 | 41; 42; 48% |
| MGET of 10 | 140; 136; 124 | 398; 352; 373 | 35; 39; 33% |

## Ten times memory is still not compared

We gave `bench/store -phases accounts` and `-phases keys` seven minutes each on `c4f1b31e`, which was too little, so neither printed a result. The new store had opened its 27 million accounts after 291 s, and release 1.3.0 had not after 420 s. The keys were written after 137 s, against the release's 120.

Index: speed, in the order of the work | limits and references, slow parts, empty sites and the highest rates, each at full size
