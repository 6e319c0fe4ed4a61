# Earlier comparisons of old against new

[The documentation](../docs/performance.md#old-against-new) has the latest.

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
