# The runs behind the table of results

[The performance page](../docs/performance.md#results) has the ranges, and the commands under the letters used here.
`5d72934` (release 1.1.0) and `ed47c186` ran alternately, three times each, on a virtual machine with 32 AMD EPYC cores and 128 GiB. Both used the scripts and the load generator of `ed47c186`, with `HOLDOUT` naming the servers' binary and `LOAD` the generator's.
Waits are in ms over the floor, at the worst entry point. No run was left out or repeated.

## Ten million accounts (A)

The processor was a Zen 3. All 18 loads passed their audits, and no load saw an election.

| run by run | `5d72934` | `ed47c186` |
|---|---|---|
| seconds that the cores waited for their host | 270; 106; 9 | 434; 16; 1 |
| the peak: a write's p50 | 14.5; 16.5; 10.3 | 15.8; 10.6; 9.8 |
| a write's p99 | 87.3; 422.8; 20.7 | 37.5; 23.3; 17.7 |
| a read's p50 | 7.4; 9.1; 5.7 | 8.8; 6.5; 5.9 |
| a read's p99 | 43.8; 266.8; 11.8 | 21.6; 19.4; 12.3 |
| the servers' cores | 17.1; 14.2; 16.4 | 14.2; 13.6; 11.9 |
| those of the logs | 4.9; 4.2; 5.3 | 5.1; 5.1; 4.6 |
| those of the stores | 8.6; 6.6; 7.2 | 6.7; 6.2; 5.2 |
| those of the gateways | 3.6; 3.4; 3.9 | 2.4; 2.3; 2.1 |
| GiB of memory, with the load and the links | 21.3; 20.2; 19.4 | 28.3; 28.0; 28.0 |
| a hundredth of the peak: a write's p99 | 9.0; 7.4; 7.5 | 9.5; 8.6; 8.4 |
| the servers' cores | 9.2; 8.0; 8.4 | 5.4; 4.6; 4.5 |
| 900,000 writes offered: thousands carried a second | 281; 405; 418 | 282; 506; 554 |
| the servers' cores | 19.4; 19.5; 19.9 | 17.4; 22.1; 24.0 |

Only the third pair had a calm host on both sides, so it is the fairest comparison. There the newer code carries a third more writes, and takes a quarter less CPU and 9 GiB more memory at the peak. Its p99 is only 3 ms lower.
The host was busier for 1.1.0 in the second pair, so its p99 of 423 ms says little about the code.

## Against release 1.1.0

This earlier comparison was on the performance page. In it, "now" and "the present code" mean `55d74c43`.

**The present code is about as fast as release 1.1.0,** which kept no postings. On a calm host it carries 6 to 9% more writes. Under a light load it takes a little over half the CPU, and a write waits about 1 ms longer. At the peak it takes 9 GiB more memory.

    bench/measure --accounts 10000000 --pipeline --day 0 --writes 150000 --reads 600000 --duration 20s \
      --then --writes 1500 --reads 6000 --duration 10s --then --writes 700000 --reads 0 --duration 10s

`5d72934` (1.1.0) and `55d74c43` ran alternately, three times each, without TLS. Both used the present script, with `HOLDOUT` naming the binary.
Waits are in ms over the floor, at the worst entry point. The present code's misses are in bold.

| run by run | 1.1.0 | now | aim |
|---|---|---|---|
| the peak: a write's p50 | 30.8; 9.3; 10.5 | 9.7; 8.2; 8.6 | |
| a write's p99 | 147; 18; 22 | **69; 15; 18** | 10 |
| a read's p99 | 82; 11; 12 | 13; 10; 11 | 25 |
| the servers' cores | 15.2; 14.5; 16.1 | **14.2; 14.1; 14.5** | 6 |
| MB/s that all the stores write | 148; 154; 156 | 168; 169; 166 | |
| GiB of memory, with the load and the links | 21.3; 19.4; 19.3 | 28.3; 28.4; 28.3 | |
| a hundredth of the peak: a write's p99 | 9.9; 7.3; 7.3 | 8.8; 8.6; 8.9 | |
| the servers' cores | 8.5; 8.3; 8.3 | **4.7; 4.7; 4.6** | 2 |
| 700,000 writes offered: thousands carried a second | 310; 422; 410 | **401; 446; 446** | 1,500 |
| seconds that the CPUs waited for their host | 316; 6; 21 | 27; 4; 10 | |

The host was busy in the first run of 1.1.0, so the first pair is no fair comparison. In the other two pairs it was also a little busier for 1.1.0. We do not know the cause of the present code's p99 of 69.
[The journal](speed-with-postings.md#what-came-of-the-guesses) has what is known of each miss, and [the feed's page](../docs/feed.md#speed) has the speed of readers and statements.

[The journal](earlier-measurements.md) has earlier measurements.

The page also had this measurement of one site, on four cores of a busy machine.

    SECONDS_EACH=2 bench/onesite bench/percommand --accounts 200000 --plain-keys 0 --writes 0 --reads 500000 --then --writes 120000 --reads 0

In three runs, a pipelined BALANCE cost the gateway 1.1 to 1.4 µs and the store 0.5. **That misses the aim of 1 µs for both.** A write cost the gateway 3.0 to 3.5 µs.
[The journal](gateway-cpu.md) has the profiles and the designs tried.
