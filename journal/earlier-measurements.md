# Earlier measurements

The manual gives each current figure once. These are the fuller tables and the older runs that it used to hold, as they were written at the time. "Now" and "the present code" mean the commit that each names.
Unless a section says otherwise, all five sites, the links and the load shared one virtual machine with 32 AMD EPYC cores, and every run passed its audit.

## Speed

### Five minutes at peak, on 40 million accounts

At `7c369f1` on the EPYC, with TLS and logins everywhere (`SECURE=1`), and with the background scrub that starts after a minute. This is the middle one of [three runs](earlier-comparisons.md). It has not been repeated since reads are confirmed by a quorum.

| ms | floor | p50 | p99 | p99.9 | worst |
|---|---|---|---|---|---|
| writes at nyc | 40 | 50.0 | 59.6 | 64.6 | 80.8 |
| writes at den | 42 | 52.0 | 61.7 | 67.2 | 83.7 |
| writes at lax | 68 | 78.0 | 87.6 | 92.9 | 108.5 |
| reads at nyc | 18 | 23.4 | 30.8 | 35.1 | 46.6 |
| reads at den | 20 | 25.4 | 33.0 | 37.4 | 51.1 |
| reads at lax | 46 | 51.5 | 58.9 | 63.4 | 79.7 |

| | cores | MB/s to disk | peak GiB |
|---|---|---|---|
| five logs | 4.6 | 158 | 2.9 |
| ten stores | 11.1 | 117 | 20.6 |
| three gateways | 3.2 | 0 | 0.5 |
| links and load generator | 3.6 | 0 | 4.2 |

That is 25 µs of the servers' CPU for an operation, and 370 bytes to disk for a write at each site. The links carried 93.5 MB/s, or 620 bytes
for a write and its four reads. Each follower adds about 105 bytes a write.

**What TLS costs at peak** is about one core in 22, and no wait that we can see. That is from single runs at `ca590b8`, so take it as a rough figure.

### Failover

    holdout drill failover failover --pipeline --accounts 2000000 --writes 150000 --reads 600000      # 11 minutes

That makes twelve clusters, and takes each from five sites to one at the peak: a third by kills, a third by silent cuts, and a third by freezes. Losses come 3 s apart.
A figure is the worst latency of any read or write that was due around one loss, floor included. Eight runs are from `ac3147d` and four from `a7a3666`, with each variant started as a command of its own.
All passed: no promise was broken (this drill does not test the fourth), and no leader took office but those that the drill called for.

| ms | losses | least | median | most | aim | missed |
|---|---|---|---|---|---|---|
| the leader's site dies, at five, four or three sites | 18 | 404 | 579 | **978** | 600 | **8** |
| either of the last two dies | 12 | 656 | 802 | **1,397** | 1,000 | **2** |
| any other site dies | 18 | 85 | 105 | 132 | 200 | 0 |
| a witness dies, at the last site | 12 | 88 | 139 | 148 | 200 | 0 |
| a planned handover, to a voter drawn at random | 12 | 152 | **227** | **396** | 200 | **7** |

The clients here are deep pipelines, because one process cannot hold the connections that ordinary clients need at the peak. [The journal](overload.md#results-before-the-delay-controller) has failovers under those, on separate machines.
The leaders' row is worse than [the last time](failover.md#before-and-after-the-placement-policy), when its median was 490 ms and 3 of 18 missed. The host was busy in one run, marked ‡ below. On an overloaded machine, single losses have taken up to 4 s.

**The deaths' misses.** In all ten, the writes met the aim and the reads did not, mostly at one entry point alone. The main cause [has been fixed](failover.md#why-reads-came-late-the-cause) since this table was measured. In one later run with four deaths, the worst read was at most 67 ms later than the worst write.

| the leader | sites | the new one is elected | writes have resumed everywhere | worst write | worst read |
|---|---|---|---|---|---|
| chi is cut off | 5 | 291 | 380 | 470 | **602**, at nyc |
| sjc is killed | 3 | 348 | 473 | 509 | **614**, at den |
| dal is killed | 3 | 341 | 448 | 503 | **647**, at lax |
| dal is cut off | 4 | 233 | 406 | 494 | **757**, at nyc |
| chi is frozen | 4 | 293 | 465 | 529 | **782**, at nyc |
| sea is killed | 2 | 314 | 752 | 836 | **1,025**, at lax |
| dal is frozen ‡ | 3 | 323 | 457 | 512 | **607**, at lax |
| sjc is frozen ‡ | 5 | 270 | 367 | 498 | **672**, at lax |
| chi is frozen ‡ | 4 | 289 | 415 | 469 | **978**, at nyc, and late at all three |
| ash is frozen ‡ | 2 | 265 | 719 | 811 | **1,397**, at den, and late at all three |

**The handovers' misses.** Times count from the operator's order, which first spends a round trip on finding the leader. Writes go on until then.

| from, to | sites | the old leader resigns | the new one is elected | worst write / read at nyc | at den | at lax |
|---|---|---|---|---|---|---|
| chi, sea | 2 | 69 | 123 | 227 / 214 | 204 / 189 | **230** / 209 |
| dal, sea | 4 | 79 | 134 | **247** / 203 | 218 / 182 | 228 / 186 |
| sea, ash | 2 | 99 | 173 | 279 / 304 | **313** / 242 | 302 / 251 |
| ash, sea | 2 | 111 | 175 | 284 / **321** | 278 / 273 | 292 / 317 |
| chi, sjc | 5 | 48 | 117 | **just over 200** / 190 | 176 / 153 | 180 / 172 |
| chi, sea | 5 | 54 | 122 | **227** / 195 | 204 / 165 | 219 / 183 |
| chi, sjc ‡ | 5 | 67 | 131 | **396** / 252 | 331 / 310 | 338 / 263 |

A handover takes three and a half round trips between sites, and half of one to each leader from the gateway. From sjc to ash those alone are 208 ms. At the peak, the 20,000 writes and 80,000 reads that
have piled up add some tens of milliseconds. [The journal](failover.md) has three ways to save one more round trip, and why we took none.

**Needless elections.** There was none, and no needless shrink, in 54 minutes at the peak beside twelve processes that only spin: twelve runs of `BUSY=12 bench/measure --pipeline --day 0 --writes 150000 --reads 600000`,
half at `af0ee67` and half at `a7a3666`. A write's p99 was 89 to 485 ms over the floor meanwhile. Nor was there one in [half an hour on separate machines](earlier-capacity-runs.md#the-peak-from-ordinary-clients).

### From five sites to one and back

    go build ./cmd/holdout && go run ./bench/peak -holdout ./holdout      # 6 minutes

This runs the peak on 40 million accounts, from pipelining clients that send again after 1 s. It kills the leader's site four times, and brings the
four sites back together once each needs a whole copy. When all five vote again, it kills the leader's site once more.
Release 1.1.0 and the present code ran alternately under the same load generator, on a host that was moderately busy. Every audit passed.

| run by run | 1.1.0 | now |
|---|---|---|
| writes that waited over 2 s, of about 30 million | **2.7; 4.2; 3.5 million** | 0; 0; 0 |
| the worst write | **17; 28; 20 s** | 0.8; 0.8; 0.8 s |
| reads that waited over 2 s | **2.4; 14.6; 8.7 million** | **14.7 million**; 0; 0 |
| the longest that a gateway went without a write | 0.7; 8.1; 3.2 s | 0.8; 0.7; 0.7 s |
| until all five sites voted again | 116; 107; 102 s | 105; 102; 103 s |
| a write's p99 over the floor in that time | 9.7; 22.5; 15.8 s | 335; 456; 197 ms |
| a write's p99 over the floor before the first loss | 26; 45; 72 ms | 46; 46; 46 ms |
| the servers' cores before the first loss | 17.5; 17.8; 17.4 | 18.4; 17.9; 18.1 |
| seconds that the CPUs waited for their host | 164; 236; 260 | 168; 96; 56 |

Four copies at once leave this one machine no core to spare, and in one run the reads fell behind while they lasted.
[The journal](bug-returning-sites-overload.md) has the other runs, among them one on a host so busy that the peak could not be carried.

### Against the targets

All at `7c369f1`, but for etcd. Waits are over the floor, at the worst entry point, and misses are in bold. Rows marked † are **one run** each, without TLS, on a 32-core Xeon.

| case | target | write p99 | read p99 | |
|---|---|---|---|---|
| five sites, with TLS; three runs | +25 ms | +19 to +20 | +13 | p99.9 is +25 to +28, of +100 allowed |
| four † | | +20 | +13 | |
| three † | | +17 | +12 | |
| two † | | +16 | +10 | |
| one † | | +13 | +8 | |
| a third of writes from one payer near zero † | | +19 | +12 | |
| a third to one payee † | | +20 | +13 | |
| a tenth of the peak; three runs of a minute, on 2 million accounts | +8 ms | **+8.7 to +10.5** | +5.4 to +6.3 | |
| twice the peak for 10 s † | nothing fails | | | no wait over 121 ms, and normal again after 2 s |
| the leader's site is cut off † | no wait over 2 s | +39 | +25 | worst wait 1.56 s, and normal after 5 s. The p99 is of all five minutes, with the outage |
| a site returns after 60 s † | +50 ms, voting in 60 s | +22 | +14 | over the run's 130 s. The worst second was +32; in [four earlier runs](catching-up.md) it was +23 to **+52**, and the site voted after 26 s |
| memory | 48 GiB | | | 28.8 GiB |
| opening 40 million accounts | 3 minutes | | | 69 to 78 s |
| etcd, even traffic | 15 times | | | 22 times: [comparisons](../docs/comparisons.md) |
| etcd, hot merchants | 100 times | | | **38 times** a client that batches; 283 times one that does not |

![Wait against load](wait-against-load.svg)

The plot is `bench/plot OUT/load-*.txt`, from runs of 15 s (30 s at a tenth) on 4 million accounts, at `b7fbc8e`.

### One gateway

    bench/frontdoor standin:320000:9000 pool:250000:9000 pool:320000:9000 pipeline:1500000:300:150000

One gateway at den, where the floors are 42 ms for a write and 26 for a read, with the whole demo and the load on the same 32 cores. Half a million accounts, no TLS, 5 s a load, every answer checked.
The *stand-in* is [a server that only waits](../bench/standin) for as long as the floor. Misses are in bold.

| 9,000 connections, one request at a time, four reads to a transfer | runs | answered a second | server's cores |
|---|---|---|---|
| the stand-in, offered 320,000 | 1 | 291,000 | 10.8 |
| the gateway, offered 250,000 or 320,000 | 3 | **237,000 to 241,000** | 7.4 to 7.6 |
| the gateway before it worked [in rounds](rounds.md), on another day | 3 | **209,000 to 228,000** | 9.3 to 9.4 |

That is 81 to 83% of what the stand-in carried, and the aim is 80%. **The aim of 250,000 a second at floor + 25 ms is missed.** The connections are the limit: 9,000 of them carry that rate only if a request
takes 36 ms on average. The floor is 29, and we add 8, so the rest wait in the clients' pools. A request costs the gateway 31 µs, of which about half is the kernel's.

On 300 pipelining connections, offered 150,000 writes and 1,350,000 reads a second, one gateway carried 1,501,000 to 1,527,000 in three runs before the rounds, on 8.0 to 8.4 cores. Since then it has run only twice, on a machine that others shared:
1,530,000 on 5.8 cores, and **1,437,000** while that machine was busier. So the aim of 1.5 million is met with little to spare. The p99 was 0.3 s and more over the floor, since these runs are too short to work off the backlog of their start.
[The journal](rounds.md) has the profiles and the designs tried.

### Against the baseline

The [baseline](baseline.md) and `d7ac8d2`, alternately, three times each, on a machine of the same kind that ran nothing else:

    bench/measure --accounts 2000000 --writes 15000  --reads 60000  --duration 15s
    bench/measure --accounts 2000000 --writes 150000 --reads 600000 --duration 20s

| at nyc, run by run | baseline | `d7ac8d2` |
|---|---|---|
| peak: writes/s carried | 89,822; 100,559; 102,189 | 149,963; 149,976; 149,955 |
| peak: write p99, ms (floor 40) | 11,387; 9,183; 10,912 | **92.5**; 61.3; **123.2** |
| peak: read p99, ms (floor 18) | 149; 98; 153 | 34.2; 31.5; **47.5** |
| peak: cores | 21.8; 20.4; 20.7 | 17.4; 16.1; 15.3 |
| peak: GiB | 5.6; 5.6; 5.9 | 10.6; 10.4; 10.7 |
| a tenth: write p99, ms | 56.0; 54.8; 56.4 | 50.0; 50.8; 51.7 |
| a tenth: cores | 17.5; 17.4; 16.8 | 9.9; 10.1; 10.3 |

Two of those three runs missed the target for writes at peak. In the third, the machine's CPUs waited 89 s in all for its host, against 2 to 8 s
in the others. The first was the first on a new machine, which [is slow for a few seconds](tail-waits.md#the-spread-at-peak).

### CPU

[The comparison with release 1.1.0](results.md#against-release-110) has the cores at the peak and at a hundredth of it. Two cases were last measured at `1b6eea6`, before the ledger:

| | aim | measured |
|---|---|---|
| the servers' cores when idle | 0.4 | **1.2** beside other work; on a machine of 8 cores, **0.7 to 0.8** |
| the most writes a second with one site | 3 million | **447,000 and 575,000**, beside other work |

[The journal](cpu.md) has the designs tried, and what each of our tricks gains by itself.

In short runs of the present code on 32 cores, the servers take **4.9** cores at a hundredth of the peak, and **0.9** when idle. With `holdout demo --no-delay`, one client's GET takes 0.7 ms.
[Another entry](wake-ups.md) has the command and the counts.

### A store that stalls

    holdout demo --dir demo &
    go run ./bench/stalls -holdout ./holdout -dir demo

This stops one of the leader's stores for 100 ms in each second. The figures are a write's p99 in ms over the floor, in three runs of 2 s on a 32-core virtual EPYC, at 30,000 writes and 30,000 reads a second (`-reads 15000`).
The leader's stores had 14 of the cores to themselves.

| stores at the leader's site | calm | stalls, ordinary clients | stalls, deep pipelines |
|---|---|---|---|
| 2 | 13 to 18 | 12 to 13 | 25 |
| 16 | 21 to 31 | 22 to 33 | 21 to 34 |
| 64 | 43 to 66 | 41 to 48 | 40 to 48 |

[Parking](../internal/lognode/README.md#parking) hides a stall from ordinary clients. A pipeline waits behind its own parked command. On one machine each added store still costs every write time, although few writes ask it for anything.
[The journal](parking.md) has the last site, a cold log, and the designs that lost.

### Profiles

`PROFILE=DIR bench/measure ...` leaves a CPU profile of every process. [The journal](tail-waits.md) has the time that a write spends at each stage.
Five sites on one 32-core machine carry 444,000 to 520,000 writes a second on a million accounts, and one site 529,000 to 622,000
(`bench/measure --accounts 1000000 --pipeline --day 0 --reads 0 --warmup 3s --duration 4s --writes 1200000`).
All writes pass through the leader's one executing goroutine. In `go test ./internal/lognode/sequencer -run - -bench Transfers/warm`, beside other work, it takes:

| | µs for a transfer |
|---|---|
| with every record in the log's memory | 0.5 to 0.6 |
| with its id probed at a store (`Transfers/probed`) | 0.6 to 0.7 |
| with every record fetched (`Transfers/cold`) | 0.8 to 1.0 |

The goroutines of the gateways' connections decode the batches, hash their keys, and look their records up in the log's memory.
[The journal](executor-pipeline.md) has the profile.

### What is left

- A planned handover at the peak takes 152 to 396 ms, against an aim of 200. Ten of 30 deaths of a leader or of one of the last two sites missed their aims, by up to 397 ms: see [Failover](#failover).
- [One gateway](#one-gateway) carries about 240,000 requests a second on 9,000 connections, and not 250,000 at floor + 25 ms. The peak from such clients is carried [on separate machines](earlier-capacity-runs.md#the-peak-from-ordinary-clients), but far above the aim for its p99.
- Writes at a tenth of the load are about 1 ms over their target. [The journal](tail-waits.md) has the stages, and the designs tried.
- On a busy host the targets for waits are missed, and by far. On a fairly calm one, a write's p99 at the peak on 10 million accounts was [15, 18 and 69 ms over the floor](results.md#against-release-110), against an aim of 10. The cause of the occasional long tail [is not proved](write-ceiling.md).
- [On separate machines](earlier-capacity-runs.md#at-peak), a slow store misses its aim where sites divide their partitions differently, and so do sites of 16 and 64 stores.
- While a site catches up, single seconds can pass floor + 50 ms: by 2 ms in one of the last five runs, and by more before. Mostly the site takes the cores that it shares with the leader.
  [The journal](catching-up.md) has the profile, and the designs tried.
- The drills that have run at the peak keep their promises, but [miss some aims](#results) there, and `growth/sixteen` misses most of its own: with `--short --pipeline` it passes, but its 80 stores fill the machine, and writes waited up to 7.7 s.
- The servers take [14 cores at the peak and 4.7 at a hundredth of it](results.md#against-release-110), against aims of 6 and 2.
- On 10 million accounts the cluster carries 400,000 to 450,000 writes a second, against an aim of 1.5 million. [Two goroutines of the leader](write-ceiling.md) are the limit.

## etcd, go-ycsb and redis-benchmark

### Against etcd

| traffic | system | transfers/s | p99 | Holdout's ratio |
|---|---|---|---|---|
| even | Holdout | 300,078 | 102 ms | |
| | etcd, batched | 13,809 | 1.3 s | **22** |
| | etcd, a request each | 7,649 | 0.9 s | 39 |
| a fifth to ten merchants | Holdout | 374,712 | 107 ms | |
| | etcd, batched | 9,865 | 9.2 s | **38** |
| | etcd, a request each | 1,323 | 15.0 s | 283 |

We aimed at 15 times on even traffic, and 100 times with hot merchants. **The first is met. The second is met only against etcd with
a request for each transfer, and missed against a client that batches** and merges the credits to a merchant. That would take 987,000 a second
of our one executor: see [its profile](#profiles) and [the designs tried](cpu.md#the-executor).

One run each, on a 32-core AMD EPYC virtual machine that ran nothing else, at commit `45a1345`.

    go run -C bench/etcd . -duration 8s -from 300000 -only even -etcd 1x1200,200x3000,500x8000
    go run -C bench/etcd . -duration 8s -from 300000 -only hot  -etcd 1x400,200x3000,500x8000

The trials that did not count: etcd at `500x8000` made 12,793 on even traffic, and 8,242 with hot merchants. Holdout carried 361,000 of 375,000
on even traffic (p99 459 ms), and 440,000 of 469,000 with hot merchants (988 ms). The most that we have seen of etcd is 16,325, on even traffic
with half as many accounts, on another machine; against that the ratio would be 18.

#### Method
Both systems have five members at the five sites, as separate processes with syncs on, and the leader at chi. Clients are at the three
entry points. There are a million accounts, and no reads or holds. A transfer has a random 128-bit id, checks the payer's funds, moves
the money and records its outcome under the id, atomically. After each trial every balance is audited against what clients were told.

**Holdout** runs as the demo does, under `holdout bench`'s open loop, at rates a quarter apart. The highest with a p99 under 250 ms counts.

**etcd** runs its own `main`, in a closed loop, on a new cluster for each trial. `200x3000` means 3,000 transfers under way at each entry
point, and 200 to a request. Its best rate counts, whatever the waits. The client does all that we could think of:

- It reads the accounts from the nearest member, without a quorum, and sends the leader one transaction that commits if the id is new
  and the accounts are unchanged. A conflict returns the new values, so the next try takes one round trip.
- An entry point never conflicts with itself: a transfer waits there while one of its accounts is in use.
- Batched, each payee's transfers are a nested transaction that succeeds or conflicts alone, and all that wait for one merchant
  become one update of it.
- The members take no snapshots and compact no history, commit to bbolt once a second, collect garbage a quarter as often, and have
  a long election timeout. gRPC's windows are 16 MiB. See `bench/etcd/members.go`.

#### Is it fair?
- Batched, etcd is limited by the one goroutine that applies entries: in a profile it was busy 96% of the time. Unbatched and hot,
  it is limited by the network, since a merchant can change once a round trip. nyc then wins most conflicts: 1,190 of the 1,323.
- In etcd's favour: its waits do not count against it; a closed loop lets cold transfers overtake hot ones, so in a short trial the
  share of hot ones that finish is below a fifth; it never forgets an id; and its data fits in memory.
- Against etcd: its peers cannot use a proxy, so their bytes take one more local hop to reach the link simulator. Only a few tunings
  are tried. Trials are short, so neither system's compaction has its say.
- Not tried: one service beside etcd's leader that executes all transfers, or credits kept as separate keys and summed on reading.
  Either avoids the conflicts, and so might bring the hot rate up to the even one. Neither lifts the limit of the applying goroutine.
- etcd is built for small amounts of configuration, with history and watches, which Holdout does not offer. This is not its job.

### Loads that we did not write

| load | operation | a second, in all | p50 / p99 in ms at nyc | at den | at lax |
|---|---|---|---|---|---|
| the floor, while reads trusted a lease | write; read | | 40; 18 | 42; 20 | 68; 46 |
| go-ycsb A, 1,000 connections | read | 28,056 | 26 / 61 | 28 / 63 | 51 / 66 |
| | update | 28,525 | 52 / 92 | 54 / 90 | 77 / 102 |
| go-ycsb B | read | 67,688 | 29 / 51 | 30 / 59 | 52 / 68 |
| | update | 3,801 | 50 / 68 | 51 / 64 | 74 / 98 |
| go-ycsb C | read | 84,803 | 27 / 53 | 28 / 44 | 51 / 70 |
| redis-benchmark, 1,000 connections, no pipelining | SET | 53,848 | 46 / 57 | 48 / 59 | 73 / 80 |
| | GET | 92,535 | 25 / 31 | 25 / 30 | 49 / 56 |
| | INCR | 53,247 | 46 / 62 | 49 / 56 | 74 / 82 |
| redis-benchmark, 50 connections, 100 deep | SET | 266,673 | 48 / 54 | 49 / 59 | 75 / 82 |
| | GET | 504,015 | 23 / 30 | 25 / 32 | 49 / 60 |
| | INCR | 258,576 | 49 / 58 | 52 / 62 | 75 / 86 |
| `holdout bench --no-pipeline`, 1,000 connections | write | 4,779 (4,800 offered) | 45 / 52 | 47 / 53 | 73 / 79 |
| | read | 19,220 (19,200 offered) | 21 / 24 | 23 / 26 | 49 / 52 |

One run of `ROUNDS=40 bench/others`, so one to five seconds a row, on the same machine and commit. go-ycsb's rates are 5 to 19% below those of an
earlier commit on another machine; we have not run the two side by side.

Each load runs at all three entry points at once, with the connections shown at each. The two outside tools are closed loops, so
**their rate is the number of requests under way divided by the round trip**, and no limit of the cluster. Compare the waits with the floor.

go-ycsb 1.0.3 uses its own workload files, with 100,000 records of 1 KB and a Zipfian choice of keys. Holdout has no hashes, so a record
is one string (`redis.datatype=string`), and an update writes all of it (`writeallfields=true`). redis-benchmark uses 100,000 keys
and 100-byte values. Neither tool checks the values that it reads; `holdout bench` does.

## Overload

Each figure is from the latest run of the demo on six virtual cores of a shared machine.

### Recovery

The links from the gateway are throttled to 20 Mbit/s (`holdout fault throttle SITE nyc 20`), which carries 30,000 payments a second. Unless the row says otherwise, a client pays at half that rate
over 64 shared, pipelined connections, times out after 1 s, keeps its connections and tries four times. A burst is four times the rate for 5 s. The times are good to 2 s.

| trouble and client | usual latency again after |
|---|---|
| a burst | 4 s |
| a burst, at 70 Mbit/s and 50,000 payments a second | 5 s |
| a burst, on one connection | 6 s |
| a burst, on 1,000 shared connections | 6 s |
| a burst, on four connections with a timeout of 250 ms | 2 s |
| a burst, closing a connection on a timeout | 4 s |
| a burst of eight times the rate, with no retries | 4 s |
| a burst, from a pool of 1,000 connections that sends pipelines of 50 | 6 s, until all were within the timeout |
| all sites frozen for 30 s, at 20,000 payments a second | 5 s |

`go test ./internal/gateway -run OnTimeAgain` runs such clients against the gateway's own code in simulated time.

### Bulk loads

Sixteen `redis-cli --pipe` sent 320,000 transfers over links of 5 and of 20 Mbit/s, with and without a freeze of all sites for 2 s. None was refused. Nor was any of `redis-benchmark -c 64 -P 1000`.

### At the whole peak

The runs on sixteen machines, with failovers under pools that retry without a pause, were made before the present controller and have not been repeated.
[The journal](overload.md#results-before-the-delay-controller) has them with their misses. With timeouts of 100 ms, most gateways did not return to their usual latency after a failover.

## The feed and statements

### At the peak

    SECONDS_EACH=5 ACCOUNTS=200000 PHASES="follow alone readers statements cold" bench/history/run

These are three runs, under 150,000 writes and 600,000 reads a second, with a third of the payments to one account. All five sites and the clients shared 32 cores of a virtual AMD EPYC machine.
Its CPUs waited 29, 69 and 1 s for their host. The history was under a minute long, so the readers found it in the kernel's cache. A reader takes at most 800,000 postings a second.
Statements were asked at den, where a read's floor is 26 ms. Misses are in bold.

| | run 1 | run 2 | run 3 | aim |
|---|---|---|---|---|
| how far three readers at the feed's end are behind, at p99, in ms | 299 | 208 | 225 | 1,000 |
| each of three readers that are far behind, in thousands of postings a second | **624 to 656** | **740** to 780 | **734** to 790 | 750 |
| a write's p99 over the floor without those readers, at the worst entry point, in ms | 20.5 | 16.0 | 15.4 | |
| and beside them | **36.2** | **18.8** | **18.0** | 2 more |
| the p99 of BALANCE, for comparison, in ms | 48.6 | 39.6 | 34.7 | |
| of an ordinary statement, of 30 postings on average | **81.2** | **45.0** | 36.1 | 41 |
| of the hot account's newest 50 | **77.2** | **41.2** | 36.3 | 41 |
| of the hot account's 50 before a time | **103.9** | **45.6** | 36.4 | 41 |
| from a cold disk: of BALANCE, for comparison | 36.3 | 45.0 | 35.5 | |
| of an ordinary statement, of 38 on average | 39.7 | **55.0** | 36.8 | 41 |
| of the hot account's newest | 37.8 | **45.8** | 35.3 | 41 |
| of the hot account's before a time | 38.1 | **61.1** | 36.6 | 41 |

[The journal](every-command.md#the-feed-and-statements) has what is known of each miss.

### On four cores

These figures are from `holdout demo --stores 1`, with its delays between places. The whole cluster, the load and the readers shared four cores of a busy AMD EPYC machine.

| | measured | command |
|---|---|---|
| one reader that is 2.3 million postings behind, on an idle cluster | 780,000 to 840,000 postings a second | `go run ./bench/feed -mode catch-up` |
| the same with COUNT 100 | 100,000 a second | `go run ./bench/feed -mode catch-up -count 100` |
| how far three readers are behind, at 15,000 payments a second | 280 to 470 ms at p99 | `go run ./bench/feed -readers 3` |
| how far 1,000 readers are behind, at 100 payments a second | 230 ms at p99 | `go run ./bench/feed -readers 1000 -count 100` |

A statement takes one round trip, as any read does. [Capacity](../docs/capacity.md) has what it costs a store.

## Backups

One store, on four shared cores of an AMD EPYC, with `--rate 0` and an encrypted repository in a local directory. Each range covers three runs of `BACKUP_TO=DIR bench/onesite bench/backups/speed KIND COUNT`. Rates count the bytes before compression.

| | `keys 600000` (614 MB) | `payments 5000000` (906 MB) |
|---|---|---|
| the first snapshot, MB/s | 290 to 316 | 189 to 231 |
| its size in the repository, MiB | 460 | 484 |
| a second snapshot, after 1% of the keys have changed or 1% more payments | 1.1% of that | 1.7% |
| restoring a snapshot, MB/s | 178 to 208 | 133 to 193 |
| replaying the log | 153 to 156 MB/s | 340,000 to 390,000 payments a second |
| the restore's memory, without and with the log, MiB | 331 and 718 | 360 and 875 |
| `verify`, MB/s | 774 to 932 | 440 to 451 |

With SeaweedFS as the object store on the same four cores, snapshots ran at 125 to 150 MB/s and restores at 141 to 168 (one run of each kind, with about 500 MB). Nothing larger has been measured, and Amazon's S3 has not been tried.

What backups cost payments was measured on the same four cores, which also ran the clients and the whole cluster of `bench/onesite`. So the snapshots read the store that served the payments, as at the last site.
The load was `holdout bench --pipeline --accounts 500000 --writes 150000 --reads 0 --day 0 --duration 10s`.

| | a write's p99 in three runs, ms |
|---|---|
| no repository | 20, 21, 31 |
| the log is archived | 20, 83, 25 |
| and `holdout backup --full` runs without a pause | 64, 645, 80 |

The newest restorable moment was never over 6.5 s old.

`SECONDS_EACH=12 bench/backups/cost` measures the same on five sites at the peak, on 32 cores, with the repository in a directory. Clusters without and with a repository ran alternately.

| run by run | a write's p99 over the floor, ms | seconds that the CPUs waited for their host |
|---|---|---|
| no repository, in the first 12 s | 1,783; 128; 17.0 | 363; 309; 6 |
| and in the next 12 s | 66; 103; 17.1 | the same runs |
| the log is archived | 451; 34; 17.8 | 252; 80; 7 |
| and then `holdout backup --full` runs without a pause | 60; 40; 17.2 | the same runs |

The host was calm only in the third pair, where backups added under 1 ms. The other two pairs say nothing of their cost. The newest restorable moment was at most 2.2 s old in all three.

## Drains and handovers

Neither command gives any client an error. With the demo's round trips, at 2,000 writes and 4,000 reads a second, the worst wait of any client was:

| voting sites | 5 | 4 | 3 | 2 |
|---|---|---|---|---|
| draining a follower | 0.09 s | 0.09 s | 0.15 s | 0.17 s |
| draining the leader | 0.19 s | 0.28 s | 0.26 s | 0.40 s |
| the worst handover | 0.34 s | 0.29 s | 0.31 s | 0.17 s |

That is one run on a busy 32-core machine, of `holdout drill maintenance/drain maintenance/handover --short --writes 2000 --reads 4000 --accounts 10000 --stores 1`.
A handover costs about four round trips, so sites much further apart will pass half a second.

## Adding and removing stores

`holdout drill growth --accounts 1000000`, once each, at c9dc5fd. One 8-core virtual machine (AMD EPYC, 32 GiB) held all five sites, the
links and the load: 5,000 writes and 20,000 reads a second. Every variant kept the promises. After its moves, each also has every copy of every
partition compared with the others, since an audit reads only one.

| variant | took | p99 of writes, in ms: before, during, after | of reads | worst wait | client errors |
|---|---|---|---|---|---|
| `one-site`: the leader's site from 2 stores to 8 | 3.8 s | 76, 107, 90 | 53, 76, 53 | 0.12 s | 0 |
| and drained to 2 | 6.3 s | 90, 90, 76 | 53, 53, 53 | 0.09 s | 0 |
| `two-to-eight`: all five sites at once | 6.6 s | 87, **362**, 90 | 53, **256**, 64 | 0.39 s | 0 |
| and drained to 2 | 8.9 s | 90, **181**, 76 | 64, **128**, 53 | 0.20 s | 0 |
| `sixteen`: all five from 2 to 16 at once | 7.1 s | 76, **975**, 107 | 53, **724**, 76 | 0.98 s | 0 |

The aim is a p99 within twice its usual value. It is met for one site, and **missed** when all five grow at once, which here starts 30 or 70
processes on the eight cores that carry the load. Grow one site at a time. These moves are small, a million accounts; a large one
takes its bytes divided by the rate. The drill's p99 may be up to a fifth too high.

| variant | worst wait | client errors |
|---|---|---|
| `kills`: in the middle of a move, the source; the destination; their log; the leader | 0.37; 0.09; 0.09; 1.36 s | 0 |
| `dead-store`: a store of the leader's site dies, and is replaced | 0.37 s | 0 |
| `two-copies`: the last site loses each of its three stores in turn, trims its log past it, and rebuilds it from nothing | 0.35 s | 0 |
| `sixteen`: the leader's site dies, with 16 stores a site | 1.52 s | not judged |
| `burnt`: a site and an entry point are replaced; then the four old sites are retired, alive | 0.16 s for the retirements | 0 for the new site |
| `chaos` (at 4eb364e, 200,000 accounts): five minutes of random changes, struck by kills, pauses, cuts, and old and empty disks | 1.57 s | 0 |

Not measured: a move at the peak load, or between separate machines.

- **A rebuild takes about the site's bytes divided by the sum of its links.** With 2 GB and links of 8 to 80 Mbit/s it used 88 to 93% of them, the log never passed 37 MiB with a
  `log_size` of 32, and the p99 of writes was at most 22 ms above the floor. With unlimited links it ran at 127 MB/s on the eight cores that the whole demo had, and that p99 was 62 ms above.
  `bench/rebuild` repeats this; [the journal](rebuild.md) has the runs.
- **The link to the leader must carry the writes**, or the site never catches up. If a store is down for longer than `log_size` covers during its rebuild, the partitions that it had finished catch up by difference, and the others begin again.
- **Moving 1 GB took 20 to 32 s**, and the p99 of writes rose from 84 ms to between 129 and 156 on that machine; to 216 with a backup running too. Lower the rate if that matters more than the time.

## Catching up

With 2 million accounts and 3 million payments, a store that had missed 0.5% of the payments was sent 3.4 MB in 3.1 and 3.8 s. A whole copy was 657 MB, and took 5.5 and 11.8 s.
Those are two runs of `bench/regrow --accounts 2000000 --writes 130000 --duration 23s`, on four shared cores for both sites.

At the peak, with everything on one machine of 32 cores, the first of four empty sites had its 740 MB after 6 s, and the last after 26 s. The p99 of writes was 78 ms before, 81 to 97 in each second of the first copy, and up to 140 later.
[The journal](regrowth.md#four-sites-at-the-peak) has the command for `bench/fourreturn`, and each run.

## The tests of stolen keys

    go test ./internal/lab/acceptance -run 'EveryDoor|WithoutKeys|KeysAreReplaced'    # on real processes
    go test ./internal/net/transport ./internal/auth/certs ./internal/auth/users ./internal/wire ./internal/net/preauth ./internal/net/adminrpc
    SECURE=1 bench/measure --writes 30000 --reads 120000                              # what it costs

| the row of a | is tried by |
|---|---|
| gateway | `TestEveryDoor/peers` and `/stolen_keys`, `TestWhatAnEntryPointMaySend`, and `thief_test.go` in `engine` and `lognode/sequencer` |
| witness | `TestEveryDoor/stolen_keys`, `TestAWitnessOnlyAnswers`, `TestAWitnessCannotAnswerForAnotherHost`, and the stories `witness_that_*` |
| store | `TestEveryDoor/stolen_keys` and `TestWhatAStoreMaySend` |
| each of those three | `TestOnlyALogsKeyCanSendALayout`, `TestOnlyAnAdminCanOrderARecovery`, and `calls_test.go` in `transport` |
| process of another cluster | `TestEveryDoor/peers`, `/admin` and `/stolen_keys` |

[The journal](security.md) has the figures, and the reasons. [At peak](#five-minutes-at-peak-on-40-million-accounts), TLS costs about one core in 22.

## Drills and fuzzers

### Results

Each drill below ran once. None broke a promise.

**The short forms, with ordinary clients.** At 0968ebf, 106 variants ran as `holdout drill NAME --short`, each alone on a 6-core virtual machine, at 5,000 writes and 20,000 reads a second. All passed.
That is every one but `neighbour` (below), `upgrade` and `growth/sixteen`. The 80 stores of that last one overload a small machine: on 8 cores it **failed** with 1,082 errors, and on 32 it passed. These aims were missed:

| variant | figure | aim |
|---|---|---|
| `failover`, in three variants | a handover cost 0.21 to 0.23 s | 0.2 s |
| `laggard/two-million` | a follower's throttle cost 0.26 s | 0.25 s |
| `laggard/leader` | two changes of leader | one |
| `laggard/one-by-one-of-2` | the full rate after 11.1 s | 10 s |
| `maintenance/rolling-restart-of-2` | a latency of 0.74 s | 0.5 s |
| `storm/threefold` | useful writes were 51% of the capacity, and useful requests 94% | 80% and 100% |
| `storm/ordinary` | useful requests were 57% of the capacity | 100% |
| `growth/two-to-eight`; `sixteen`, on 32 cores | a p99 of up to 362 ms; 215 ms | twice the usual 64 to 90 ms |

The short storms take the capacity from a single second, and the load shares their six cores.

**At the peak**, 17 variants ran as `holdout drill NAME --short --pipeline --writes 150000 --reads 600000 --accounts 2000000`, on a 32-core machine with no other work, at 7ff3c53 or 2f291d6. All passed.
One machine cannot carry the peak from ordinary clients. **No other drill has run at the peak since the placement policy was added**, apart from [`failover`](../docs/performance.md).

| variant | result | aim |
|---|---|---|
| `laggard/leader`, `leader-to-clients` | the full rate after 2.4 and 3.8 s | 10 s |
| `laggard/leader-of-5`, `-of-4`, `-of-3`, `-of-2` | after 5.2, 3.5, 3.4 and 7.0 s | 10 s |
| `laggard/inside-of-5`, `inside-of-3`, `needed-of-3` | after 0, 5.5 and 3.3 s | 10 s |
| `laggard/one-by-one-of-2` | after **13.2 s** | 10 s |
| `laggard/two-million` | the throttle cost **0.37 s**, with a needless handover | 0.25 s |
| `laggard/backbone`, `narrow-of-2` | one site was left after about 7.5 s; the sound site took over | |
| `grey/slow-of-3`, `cut-of-3`, `thin-of-3`, `slow-witness` | the second failure cost 0.78, 0.81, 0.76 and 0.11 s | 2 s |

**Six hours of chaos**, as 36 runs of ten minutes and not as one: `holdout drill chaos/brief --seed SEED`, with seeds 201 to 236, at 6b5c83e. Each ran alone on a 6-core virtual machine, which its 5,000 writes and 20,000 reads a second
from ordinary clients kept 71 to 85% busy. That is a thirtieth of the peak. All passed; 25 of them drew a loss in which writes had to be refused.
After those 25 s of refusals, the clients' backlog took **19 to 65 s** to clear, against an aim of 10 s. Once it took 158 s, because an entry point was killed meanwhile.

[The journal](drill-runs.md) has the earlier runs, which include every long form and whole hours of chaos.

### Results: neighbour

`holdout drill neighbour` has one client send [the worst legal traffic that we know](../internal/lab/neighbour), beside ordinary clients at a tenth of the peak.
A visitor on another host connects again and again, pipelines, and moves values of up to 100 KB.
The aims are a p99 within floor + 50 ms, no wait of a second for either, no hold a second late, and no election.

Each attack lasts about 10 s. The p99 is the worse of reads and writes at the entry point that is worst off, and is rounded up by as much as a fifth.
This is one run of each variant at `be82e40`, on 32 virtual cores (AMD EPYC). There was no election and no wrong answer. **The aim for the p99 is missed beside 2 of 65 attacks.**

| attacks | within 50 ms | writes over the floor | reads | worst wait | the visitor's | latest hold |
|---|---|---|---|---|---|---|
| `values` | 11 of 12 | 22 to **188 ms** | 18 to 19 ms | 0.30 s | 0.25 s | 0.21 s |
| `floods` | 9 of 9 | 22 to 24 ms | 18 to 28 ms | 0.11 s | 0.16 s | 0.20 s |
| `crowds` | 8 of 8 | 22 to 36 ms | 18 to 28 ms | 0.12 s | 0.16 s | 0.20 s |
| `tricks` | 7 of 7 | 23 to 36 ms | 18 to 28 ms | 0.11 s | 0.14 s | 0.20 s |
| `rewrites` | 7 of 7 | 22 to 24 ms | 17 to 19 ms | 0.10 s | 0.25 s | 0.20 s |
| `scripts` | 8 of 8 | 23 to 24 ms | 18 to 19 ms | 0.10 s | 0.26 s | 0.20 s |
| `expiries` | 2 of 2 | 24 to 39 ms | 18 ms | 0.12 s | 0.11 s | 0.35 s |
| `links` | 11 of 12 | 22 to **just over 50 ms** | 18 to 19 ms | 0.15 s | 0.35 s | 0.20 s |

That run had no [margin on holds](../internal/voting/README.md#the-clock-of-the-holds), which adds 0.25 to 0.3 s to the last column.

Both misses were beside a write with a large reply: 63 MiB in `values`, and 3 MiB in `links`. On 8 cores, and in an earlier run on 32, many more attacks missed, and the visitor once waited 1.03 s to connect:
[the journal](neighbour-latency.md#what-is-left) has those runs, and what is known of the misses.

### Results: regions

Each variant ran once in its long form, as `holdout drill regions/NAME --stores 1 --accounts 10000`, on three cores of a busy 32-core machine. All 14 passed, and met every aim.
The load was 1,000 writes and 2,000 reads a second for the six orders and the three variants that strike machines, and 600 and 1,200 for the others. None has run at the peak.

| loss | longest pause in writes at a surviving entry point |
|---|---|
| the first of three regions | 0.04 to 0.54 s |
| the second | 0.61 to 0.80 s |
| a twin of the last region or its log: killed, frozen, or with its disk | 0.60 to 0.75 s |
| a store, gateway or witness of the last region, in the same three ways | 0.01 to 0.08 s |
| a far region returns, and takes a twin's vote | 0.23 s |
| the twins then die together | 0.64 s |

### Fuzzing

`go test` runs each fuzzer's seeds. To fuzz: `go test ./internal/PACKAGE -run none -fuzz '^NAME$' -fuzztime 1m -fuzzminimizetime 10x`.
A failure that says only `context deadline exceeded`, and names no input, is [a race in Go 1.26](https://go.dev/issue/75804) at the end of the time; a count, as in `-fuzztime 100000x`, avoids it.

Each of these has run without a find since [the last fix](drill-findings.md#longer-fuzzing), if it led to one, on 8-core virtual machines, with one to four workers.

| what | package: fuzzers | minutes each | inputs each |
|---|---|---|---|
| the client protocol | resp: `FuzzReader`, `FuzzCommandRoundTrip`; engine: `FuzzParse` | 3 | 1.5 to 4.9 million |
| any bytes to a running gateway | gateway: `FuzzClient` | 6 | 13,000 |
| the peer protocol's decoders | transport: `FuzzGreeting`, `FuzzFrames`; wire: `FuzzDecode`; voting: `FuzzDecodeMessage`; store: `FuzzCopyFrames`; engine: `FuzzReadCommand`, `FuzzReadReplies`; cluster: `FuzzLayout` | 3 to 4 | 0.6 to 7.3 million |
| hostile messages to a running process | lognode, store and gateway: `FuzzPeer` | 6 | 107,000 to 637,000 |
| the same to a leader, a follower and a witness | voting: `FuzzReceive` | 13 | 1.5 million |
| any record that passes for sound, and then every command | engine: `FuzzSoundRecord` | 8 | 5.0 million |
| an operator's change of layout | cluster/planner: `FuzzChange` | 4 | 3.7 million |
| a process's own files | wal: `FuzzOpen`; engine: `FuzzDecodeEntry`; store/db and store/ids: `FuzzFiles`; store/db: `FuzzOwnRecords`; lognode/elections: `FuzzFile`; witness: `FuzzStateFile`; folder: `FuzzIdentity` | 3 to 4 | 0.3 to 5.9 million; 22,000 for a whole store |
| an operator's files, and backups | cluster and users: `FuzzParse`; keys: `FuzzParseTrust`; dump: `FuzzRead` | 3 | 0.7 to 2.6 million |

Not fuzzed: HTTP and TLS, which are Go's own, and the JSON of the status and of an operator's other requests.
Two lies stop a process on purpose, since it could not go on and be right: a committed change of membership that does not
follow from the one before, and records that are each sound but contradict each other, such as a hold for more than its payer holds.

## Figures that the manual used to give

These were measured before format 9's store, except where they say otherwise, and have not been repeated.

### The feed's speed

These are three runs at the peak, with a third of the payments to one account, on one virtual machine with 32 AMD EPYC cores. The worse figures are from the two runs in which its host was busy. The history was short enough to lie in the kernel's cache.

    SECONDS_EACH=5 ACCOUNTS=200000 PHASES="follow alone readers statements cold" bench/history/run

| | measured | goal |
|---|---|---|
| how far three readers at the feed's end are behind, at p99 | 0.2 to 0.3 s | 1 s |
| each of three readers that are far behind, in postings a second | 624,000 to 790,000 | 750,000 |
| what those add to a write's p99 | 2.6 to 16 ms | 2 ms |
| a statement's p99, over the floor of a read | 10 to 78 ms | 15 ms |
| the same from a cold disk | 9 to 35 ms | 15 ms |

### The speed of backups

These are three runs each for one store, on four shared AMD EPYC cores, with `--rate 0` and an encrypted repository in a local directory. Rates count the bytes before compression.

| `BACKUP_TO=DIR bench/onesite bench/backups/speed ...` | `keys 600000` (614 MB) | `payments 5000000` (906 MB) |
|---|---|---|
| the first snapshot, MB/s | 290 to 316 | 189 to 231 |
| its size in the repository, MiB | 460 | 484 |
| a second snapshot, after a change of 1% | 1.1% of that | 1.7% |
| restoring a snapshot, MB/s | 178 to 208 | 133 to 193 |
| replaying the log | 153 to 156 MB/s | 340,000 to 390,000 payments a second |
| the restore's memory, MiB | 718 | 875 |

With SeaweedFS on the same four cores, snapshots and restores ran at 125 to 168 MB/s. Nothing larger has been measured, and Amazon's S3 has not been tried.

On five sites at the peak (`SECONDS_EACH=12 bench/backups/cost`, on 32 cores), the newest restorable moment was at most 2.2 s old. Backups added under 1 ms to a write's p99 in the only pair of runs, of three, that had a calm host.
At the last site a snapshot must read the stores that serve the payments. On four cores that raised the p99 from about 21 ms to between 64 and 645.

### Exports from a repository

This is of format 9.
On two shared AMD EPYC cores, `bench/archive/run 1 10` exports 270,000 to 390,000 rows a second from a local directory, in at most 320 MiB, and seals over 600,000.

### Returns on one machine

These are of format 9.
At the peak on a million accounts, with everything on one machine of 32 cores, the first of four empty sites had its 740 MB after 6 s, and the last after 26 s. The p99 of writes rose by 3 to 19 ms during the first copy, and by up to 62 ms later ([`bench/fourreturn`](regrowth.md#four-sites-at-the-peak)).
With 40 million accounts, four sites missed 20 to 44 s of the peak in three runs of `bench/peak`. The first voted after about 30 s and the last after 86 to 102 s, and no request waited over 2 s. An empty store took 343 MB/s beside an eighth of the peak, on three cores at each end (`bench/prefill/two-sites 2000000 -payments 40000000`, one run).

Index: speed, in the order of the work | the full tables and older runs that the manual used to hold
