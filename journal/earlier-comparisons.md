# Earlier comparisons of old against new

[The documentation](../docs/performance.md#results) has the latest.

`919295d` and `7c369f1`, alternately, three times each. The work between them was mostly for robustness, and shows no clear gain or loss here. Waits are in ms over the floor.

    SECURE=1 bench/measure --accounts 40000000 --writes 150000 --reads 600000 --duration 5m
    bench/measure --accounts 2000000 --writes 15000 --reads 60000 --duration 60s
    DURING="10 isolate chi" bench/measure --accounts 2000000 --writes 150000 --reads 600000 --duration 30s

| run by run | old | new |
|---|---|---|
| peak: write p99 (target 25) | 23.7; 19.2; 20.5 | 19.6; 19.7; 19.2 |
| peak: read p99 (25) | 14.9; 12.6; 12.7 | 13.0; 13.0; 12.8 |
| peak: the worst wait | 59; 42; 62 | 166; 42; 44 |
| peak: cores | 22.9; 22.6; 22.4 | 22.5; 22.5; 22.5 |
| a tenth: write p99 (8) | **9.3**; **9.2**; **9.2** | **10.5**; **8.7**; **8.8** |
| the leader is lost: the worst wait in s, with the floor | 1.47; 1.59; 1.56 | 1.54; 1.50; 1.50 |

The first new run had two slow seconds, and we do not know why.

Before that, `8adb888` and the work up to `45a1345`, alternately, three times each, on a machine of the same kind that ran nothing else. **Its host was busy during the first two pairs,
and both versions miss the targets there.** Waits are at nyc, in ms over the floor.

    bench/measure --accounts 2000000 --writes 150000 --reads 600000 --duration 15s
    bench/measure --accounts 2000000 --writes 15000  --reads 60000  --duration 10s

| run by run | old | new |
|---|---|---|
| seconds that the CPUs waited for their host | 22; 18; 1 | 33; 5; under 8 |
| peak: write p99 (target 25) | **33.9**; **65.8**; 22.1 | **41.9**; **44.1**; 18.2 |
| peak: read p99 (25) | 18.1; **25.5**; 13.4 | 20.2; 22.0; 11.6 |
| peak: cores | 15.8; 17.1; 14.9 | 18.1; 17.6; 17.7 |
| a tenth: write p99 (8) | **24.0**; **21.8**; **9.3** | **16.8**; **16.7**; **8.3** |
| a tenth: read p99 (8) | **14.6**; **13.8**; 6.2 | **9.6**; **9.2**; 4.9 |
| a tenth: cores | 10.1; 10.3; 9.1 | 11.2; 11.1; 11.7 |

The shorter waits cost one to three cores. On calm hosts, nine more runs at peak, of the steps on the way, gave 17 to 20 ms: see [the journal](tail-waits.md).

## Confirmed reads and the front door

`5e3d1a8` and `9e13e97`, alternately, three times each. Between them came confirmed reads, short timers, prices for commands, shards in the gateway and the measuring of links.
Latencies are in ms over the floor, at the worst entry point. The old commit has only the pipelining clients, and takes none of the first four flags.

    bench/measure --pipeline --day 0 --plain-keys 0 --repeats 0 --accounts 4000000 --writes 150000 --reads 600000 --duration 25s

| run by run | old | new |
|---|---|---|
| seconds that the CPUs waited for their host | 37; 11; 2 | 17; 37; 47 |
| write p99 (target 25) | **32.6**; 20.4; 19.3 | 23.5; **29.6**; **33.0** |
| read p99 (25) | 18.3; 13.4; 12.9 | 13.6; 15.2; 16.8 |
| read p99 at nyc, with its floor | 34.8; 31.0; 30.9 | 47.4; 49.3; 50.2 |
| the servers' cores | 15.6; 14.2; 14.2 | 16.8; 16.5; 17.0 |

**The new code costs about two cores more**, mostly in the gateways and logs, and a read at nyc takes 18 ms longer. Its writes had the higher p99 in two of three pairs.
Both versions' p99 rose with the wait for the host, and the new one never had a calm host, so these runs cannot tell whether writes have become slower.

## The fixes before release 1.1.0

**What the fixes since `79911d6` cost at the peak:** the stores write about 2.4 times as much to their disks, since [each keeps a redo log and checkpoints](bug-torn-recovery.md). In latency and CPU, three runs of each show nothing beyond their spread.
`79911d6` and `0cac6de`, alternately. Each run carried all of the load, with no wrong answer.

    bench/measure --pipeline --accounts 2000000 --writes 150000 --reads 600000 --duration 20s

| run by run | old | new |
|---|---|---|
| seconds that the CPUs waited for their host | 13; 4; 19 | 25; 14; 6 |
| write p99, in ms over the floor, at the worst entry point | 66.1; 24.3; 33.4 | 35.6; 32.3; 35.4 |
| cores, with the load and the links | 20.5; 17.8; 19.5 | 20.3; 19.0; 19.9 |
| MB/s that all the stores write | 63; 61; 65 | 156; 145; 154 |

Ordinary clients, TLS and failovers at the peak were not measured again. What the fixes cost in availability is in [the changelog](../CHANGELOG.md) and in [each bug's entry](README.md#bugs).

**Before those fixes:** `af0ee67` and `ac3147d`, alternately, three times each. Between them came hedged fetches, the gateway's rounds, scripts, the active format and the savings under [CPU](#saving-cpu).
Latencies are in ms over the floor, at the worst entry point.

    bench/measure --pipeline --day 0 --accounts 2000000 --writes 150000 --reads 600000 --duration 20s

| run by run | old | new |
|---|---|---|
| seconds that the CPUs waited for their host | 46; 7; 2 | 7; 12; 2 |
| write p99 (aim 15) | **47.1**; **18.1**; **22.5** | **20.7**; **21.1**; **18.8** |
| read p99 (25) | 19.3; 10.7; 11.7 | 12.3; 11.2; 11.1 |
| the servers' cores | 17.8; 16.6; 17.7 | 14.2; 14.3; 14.0 |

On a calm host the latencies are the same, and the new code takes three cores less.

## Saving CPU

`5e3d1a8` and `1b6eea6`, alternately, three times each. The old commit takes none of the first four flags. Latencies are in ms over the floor, at the worst entry point.

    bench/measure --pipeline --day 0 --plain-keys 0 --repeats 0 --accounts 2000000 --writes 150000 --reads 600000 --duration 13s --warmup 1s

| at the peak, run by run | old | new |
|---|---|---|
| five logs, cores | 4.2; 3.9; 4.2 | 4.4; 4.6; 3.8 |
| ten stores | 6.9; 7.0; 7.3 | 5.3; 5.1; 5.8 |
| three gateways | 2.6; 2.9; 2.8 | 3.2; 3.1; 3.0 |
| write p99 | **108**; **42**; **29** | **49**; 24; **120** |
| read p99 | **45**; 21; 15 | **26**; 13; **52** |
| CPUs that were waiting for their host, on average | 1.8; 2.7; 0.4 | 0.9; 0.1; 2.0 |

The host was busy, so these runs say little about latency. The new commit's figures for the host also cover the other loads that ran with it.

| | aim | measured |
|---|---|---|
| the servers' cores at the peak | 11 | **12.6 to 12.8** on 2 million accounts, against 13.7 to 14.3. More accounts cost more, and 40 million were not run again. |
| at a hundredth of the peak | 1.5 | **5.7 to 6.3**; on a machine of 8 cores, **2.9 to 3.0** |
| idle | 0.3 | **1.2** beside other work; on a machine of 8 cores, **0.7 to 0.8** |
| the most writes a second, with hot merchants | 1 million | **378,000 to 391,000** with five sites, in runs of 5 s; **447,000 and 575,000** with one site, beside other work |

[The journal](cpu.md) has the designs tried, and what each of our tricks gains by itself.

Index: speed, in the order of the work | old against new, in earlier rounds
