# The runs behind the results of release 1.2.0

These runs were behind the performance page of release 1.2.0. [The present page](../docs/performance.md) has later ones.
`5d72934` (release 1.1.0) and `ed47c186` ran alternately, three times each, on a virtual machine with 32 AMD EPYC cores and 128 GiB. Both used the scripts and the load generator of `ed47c186`, with `HOLDOUT` naming the servers' binary and `LOAD` the generator's.
Waits are in ms over the floor, at the worst entry point. No run was left out or repeated.

The letters stand for these commands.

    # A
    bench/measure --accounts 10000000 --pipeline --day 0 --writes 150000 --reads 600000 --duration 20s \
      --then --writes 1500 --reads 6000 --duration 10s --then --writes 900000 --reads 0
    m="bench/measure --accounts 500000 --pipeline --day 0 --duration 5s"
    # B
    $m --writes 0 --reads 1 --duration 3s --then --writes 15000 --reads 60000 --duration 5s \
      --then --writes 0 --reads 900000 --wide-reads 0 --plain-keys 0 --duration 4s
    STORES=16 $m --writes 15000 --reads 60000                           # C; or LEADERS=64
    DOWN="sea sjc" $m --writes 300000 --reads 0 --holds 0 --plain-keys 0 # D
    DURING="4 kill chi" $m --writes 300000 --reads 900000 --warmup 3s   # E; also with DOWN="sea sjc dal"
    AFTER=20 FLAGS="--pipeline --multiplex" bench/overload outage:750000:1s # F
    bench/onesite go run ./bench/commands -run '^BALANCE a$'            # G
    bench/onesite go run ./bench/scripts -seconds 8                     # H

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

## Half a million accounts (B to H)

These ran on a second machine of the same kind. Every audit passed, and every script's answer was right. The loads last only 3 to 8 s, apart from the outage, so their tails are rough.
To save time, the three clusters of D and E started together and took their loads in turn. So the failover at five sites had two idle clusters beside it, and D had one.

| run by run | `5d72934` | `ed47c186` |
|---|---|---|
| seconds that the cores waited for their host | 45; 25; 14 | 13; 8; 28 |
| the servers' cores at one read a second | 1.2; 1.2; 1.1 | 2.3; 2.4; 2.9 |
| their cores at 900,000 reads a second | 5.7; 6.3; 6.2 | 3.6; 3.6; 3.9 |
| their cores at 300,000 transfers a second, with three sites | 9.6; 8.9; 8.9 | 8.2; 8.0; 8.6 |
| a tenth of the peak, two stores a site: a write's p99 | 9.1; 9.1; 8.2 | 10.7; 10.5; 11.6 |
| the servers' cores | 8.7; 8.4; 8.4 | 3.8; 3.6; 4.1 |
| 16 stores a site: a write's p99 | 32.9; 29.6; 25.3 | 12.8; 13.8; 16.5 |
| the servers' cores | 14.3; 14.4; 14.7 | 9.3; 10.1; 10.0 |
| 64 stores at the leader's site: a write's p50 | 24.4; 27.1; 24.9 | 9.7; 9.2; 11.7 |
| a write's p99 | 60.1; 68.5; 78.6 | 44.6; 27.6; 66.5 |
| the servers' cores | 16.0; 16.1; 15.8 | 15.7; 15.3; 16.1 |
| the leader of five sites dies in the burst: the slowest write, floor included | 3,971; 787; 789 | 517; 534; 456 |
| the slowest read, likewise | 528; 427; 454 | 455; 431; 478 |
| seconds for which writes stopped | 0.39; 0.32; 0.34 | 0.33; 0.33; 0.32 |
| the leader of two sites dies: the slowest write | 948; 900; 949 | 755; 731; 726 |
| the slowest read | 839; 852; 788 | 1,009; 920; 877 |
| seconds for which writes stopped | 0.65; 0.65; 0.64 | 0.65; 0.63; 0.63 |
| seconds from the outage's end until the p99 was first within 50 ms of the floor | 7.25; 5.25; 6.0 | 6.0; 3.75; 5.75 |
| a lone BALANCE, ms | 2.14; 2.15; 2.15 | 0.57; 0.64; 0.64 |
| thousand scripts a second, as the mean of seconds 5 to 8 | 32.1; 36.7; 40.1 | 53.1; 58.6; 49.6 |

- **The idle cluster took twice the cores of 1.1.0.** We sampled the first seconds after a new cluster had opened its accounts. Other runs of the same day gave 0.9 to 1.0 cores, so this may be work that soon ends. We took no profile, and do not know.
  In one later run on another machine, beside other work, a demo took 0.95 cores while it was empty, and 1.1 to 1.5 in the half minute after it had opened 500,000 accounts.
- **With two sites, the slowest read is 0.15 to 0.25 s slower than the slowest write,** and slower than in 1.1.0. The aim is that reads resume no later than writes.
- **With two stores, a write's p99 at a tenth of the peak is 1.4 to 3.4 ms worse than in 1.1.0.** That makes the distance to 16 stores look smaller.
- A failover stops writes for as long as it did. The slowest payment is faster, presumably because the backlog drains sooner.
- Release 1.1.0 recovered from the outage too, though in two runs it had short relapses until 18.5 s after it. The newer code had none. These clients keep their connections, and drop a request that is 4 s late unless it may have taken effect. Clients that reconnect [took longer](peak-on-separate-machines.md).
- The scripts' rate rises for some seconds, and that of 1.1.0 may not have reached its highest.
- The CPU for a transfer or a read is that of all servers, divided by the rate, so it includes their fixed costs.

## What was not measured

We did not run the baseline `7ae3d88` again. Its column is from [its own entry](baseline.md), with its own load generator, so it is no alternate comparison. Its rate of writes was measured beside the peak's reads.
We also did not measure the highest rate of one site on `ed47c186`, or 64 stores at every site. TigerBeetle's server was not available.

## The rooflines

They are computed from [the estimated floor of each stage](where-the-cores-go.md#the-roofline), which add up to 0.8 cores at the peak. A transfer at three sites needs 0.23 µs at the gateway, 0.64 at the leader, 0.32 at each follower and 0.42 at each site's stores, which makes 2.8.
A read needs 0.15 µs at the gateway and as much at a store. [The executor's floor](write-ceiling.md#each-stage-and-its-roofline) of up to 200 ns allows 5 million writes a second.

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
[The journal](speed-with-postings.md#what-came-of-the-guesses) has what is known of each miss, and [the feed's page](earlier-measurements.md#the-feeds-speed) has the speed of readers and statements.

[The journal](earlier-measurements.md) has earlier measurements.

The page also had this measurement of one site, on four cores of a busy machine.

    SECONDS_EACH=2 bench/onesite bench/percommand --accounts 200000 --plain-keys 0 --writes 0 --reads 500000 --then --writes 120000 --reads 0

In three runs, a pipelined BALANCE cost the gateway 1.1 to 1.4 µs and the store 0.5. **That misses the aim of 1 µs for both.** A write cost the gateway 3.0 to 3.5 µs.
[The journal](gateway-cpu.md) has the profiles and the designs tried.

Index: speed, in the order of the work | every run behind the results of release 1.2.0, with its commits and how busy the host was
