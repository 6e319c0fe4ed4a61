# Earlier runs on capacity

[The page on capacity](../docs/capacity.md) now rests on [a run with 3 TB](three-terabytes.md) and [one with 650 million accounts](warm-up.md).
These are the runs and the sizing that it held before, as they were written at the time. No store had then held more than 22 GB, and the first section was extrapolated from the others.

## For 3 TB and for 30 TB

| for each site | 3 TB a copy | 30 TB | because |
|---|---|---|---|
| stores | 16, of 190 GB | 32, of 940 GB | Rebuild time and memory decide it, not the load: two stores of 4 cores carry the peak. Have no more than those need, since [each adds latency](#at-peak): 16 cost a write's p99 12 ms on our test machines, and 64 cost 42. The most is 256. |
| `store_memory` | 24 GiB | 96 GiB | A tenth of the data, and a GiB for each 45 million ids. A day's 13 billion are 810 million a store at 3 TB, and [340 million in 10 GiB](#a-store-with-its-share-of-the-ids) were as fast as none. At 30 TB there is room for ten days'. |
| a store's machine | 4 cores, 48 GiB, 400 GB of NVMe | 8 cores, 192 GiB, 2 TB | Half the memory is for the kernel's cache. Compactions took up to a third more disk, and a move needs room. One of 16 stores used 0.6 cores at peak. |
| the log's machine | 8 fast cores, 8 GiB, 160 GB of NVMe, 10 Gbit/s | the same | The leader used 3 cores and 0.9 GiB. The log grows by 20 MB/s, so `log_size = "72GiB"` covers an hour away, and a disk of twice that covers two hours of a store that is down. |
| link to each other site | 135 Mbit/s, so have 500 | the same | 112 bytes a write. A site catches up only by what is left over, and the nearest also gets [the hedges](../docs/architecture.md#a-slow-store) while a store is slow. |
| out of the leader's site | 600 Mbit/s, so have 2,000 | the same | Four followers, and the answers to reads. Any site may lead. |
| an entry point | three gateways of 8 cores and 4 GiB, a witness, 70 Mbit/s to the leader | the same | For a third of the peak from ordinary clients, with one gateway to spare. Such a request costs a gateway 25 to 40 µs with TLS, [measured](#the-peak-from-ordinary-clients) with its clients on the same machine, and a pipelined one 5. Three times the cores let it take over from the others. |
| rebuilding the site, over 1 Gbit/s in all | 9 h | 90 h | 88% of the links, less the log's share |
| over 10 Gbit/s | 46 min | 7.7 h | the same |
| rebuilding one store | 30 min | 2.4 h | 107 MB/s, [below](#a-rebuild). No site is rebuilt faster than that. |

Five sites are then 85 machines for 3 TB and 165 for 30 TB, beside the entry points'. [Two copies in a site](../docs/scaling.md#two-copies-in-a-site) double the stores.
A settled id of 32 characters takes 64 bytes of disk with its index and 2 of memory, so a day at peak is 830 GB of the copy.
Its [postings](#postings) take about as much again, which the table does not include.

**Where the single leader runs out.** Its work follows the rate, and not the data: it holds none, and asks the stores. So 30 TB needs no larger leader than 3 TB.

| | limit | what limits it |
|---|---|---|
| writes | [400,000 to 450,000 a second](results.md#against-release-110), with five sites on one machine | One goroutine executes them all, and [another](write-ceiling.md) applies them to the log's memory. Only a faster core helps; beyond that, divide the accounts between clusters. |
| reads | not found; over 3.2 million a second | There three gateways were the limit. The keys of every read pass through the leader, 20 bytes each. |
| stores | 64 carried the peak, but slowly | Nearly every batch and read concerns every store, so the leader's packets grow with their number. It used 1.5 cores with two stores, 2.0 with 16, and 2.8 with 64. |

Least sure is the part of a store that is not ids. The 52 GB of ids in one of 16 stores are two and a half times what we ran. But its Pebble, with the other 140 GB, has never held more than about 7.

## How far the log reaches back

A site that returns within `log_size` catches up from the log, and otherwise [by difference](../docs/scaling.md#catching-up-by-difference), for which it reads all its disks once. Each sync of the log is padded to a multiple of 4 KiB,
so under a light load the log grows with the number of syncs, and not with the size of the writes.

| writes a second | the leader's log grows by | the default of 4 GiB covers |
|---|---|---|
| none | 0.17 MB/s | 7 h |
| 200 | 0.81 MB/s | 89 min |
| 1,000 | 2.1 MB/s | 35 min |
| 10,000 | 1.8 MB/s | 41 min |

These are the rise of `holdout_log_bytes` over 8 s, in one run of `holdout demo --stores 1` and `holdout bench --reads 0 --accounts 10000 --writes N`, all on three cores.
The last row saturated those cores, so more writes shared each sync. A leader makes at most 2,000 entries a second, so on any machine the padding stays under 8 MB/s.

## On separate machines

Virtual machines with AMD EPYC cores, whose speeds differ by up to a factor of two. Each of five sites had a log on 8 cores, and two stores on 4 cores each with
`store_memory = "4GiB"`. Each of three entry points had a gateway and a witness on 8 cores, and a third of the load on 4. The round trips were [the demo's](../docs/demo.md).
**All traffic went through tunnels**, which took up to half of a machine's busy cores, and lost packets. A sync took 0.3 to 0.8 ms.

Each row is one [trial](../docs/trials.md) on 40 million accounts, with every answer checked and every balance audited. None had a wrong answer, or lost a write.

    holdout trial record NAME 1.json --share 1/3 --from nyc --cluster cluster.toml \
        --accounts 40000000 --writes 150000 --reads 600000 --duration 5m

### The peak from ordinary clients

This run had its own layout. The leader's log had 8 cores, and its two stores 6 each. The two nearest sites each had 4 for the log and 4 for both stores, and the other two 4 in all. Tunnels cannot carry a packet for every request,
so each of nine gateways shared its 8 cores with a ninth of the load: 83,000 requests a second on 9,000 connections, one request at a time, over TLS, with a timeout of 1 s. We replaced the leader's machine beforehand, because its host was busy.

    holdout bench --cluster cluster.toml --gateway den=127.0.0.1:6379 --prefix s1: --accounts 4444445 \
        --writes 16666 --reads 66666 --connections 9000 --day 0 --backoff 0 --warmup 30s --duration 30m --json

It lasted 30 minutes, on 40 million accounts. Holds expired, ids lapsed after 15 minutes, and a scrub ran nearly throughout. **No answer was wrong, no request timed out or was refused, and there was no election and no change of the voting set.**
The table gives the range over the nine gateways, in ms over the floor. The control is the same load against [a server that only waits](../bench/standin), on the same nine machines, for 20 s and without TLS.

| | p50 | p99 | p99.9 | worst | 10 s windows with a p99 within 25 ms |
|---|---|---|---|---|---|
| the aim, over the control | | +25 | +60 | | 95% |
| the control's writes | +1 to +2 | +2 to +12 | +4 to +70 | +84 | |
| writes, at eight gateways | +17 to +26 | **+57 to +96** | **+93 to +197** | +327 | **0 to 3%** |
| at the ninth | +21 | **+181** | **+901** | +1,061 | **1%** |
| reads, at the eight | +7 to +14 | **+28 to +69** | +57 to +136 | +243 | 8 to 61% |
| at the ninth | +11 | **+2,604** | +3,587 | +3,782 | 21% |

**The aim for latency is missed by far.** The ninth gateway's host took 2.6 of its cores for about a minute, in which it fell behind. [The control](../docs/trials.md#measuring) on each machine noted what the hosts took, and that explains part of the rest:

| core-seconds that hosts took in a window, from the gateway, the leader's site and the two nearest logs | windows | the middle window's p99: writes | reads |
|---|---|---|---|
| under 0.5 | 379 | +38 | +25 |
| 0.5 to 2 | 432 | +41 | +28 |
| 2 to 8 | 536 | +49 | +34 |
| more | 273 | +72 | +40 |

A window's p99 is rounded up by as much as 4%, and the control leaves out whatever is under a fifth of a core. Even so, **calm hosts would miss the aim by about 13 ms, and we have not found why.** The gateways' collector, which [was the largest cause](rounds.md), no longer stalls them.
Three gateways with pipelining clients [meet the aim](#at-peak) in short runs on a young database. Here the leader also takes smaller batches from 18 streams, the gateways share their cores, and the stores hold a quarter of an hour's ids. We did not tell these apart.
The generator has its part too: at the eight, the p99 of its own delay before sending was 6 to 31 ms. Each of its goroutines sent 17,000 requests a second.

A gateway took 2.0 to 3.3 cores, and its machine was 55 to 80% busy.

**When the whole peak moves to one entry point**, no request times out or is refused. In one run on 4 million accounts, den had eight gateways, and its load tripled at the moment when that of nyc and lax ended.
At those gateways the middle second's p99 for writes was +61 to +64 ms in the 10 s before, and +29 to +44 in the 20 s after. For reads it was +16 to +21 before, and **+13 to +59** after, since the machines were then fuller.

### At peak

These runs had three sites: the leader's as above, and two more on one machine of 6 cores each. Each entry point had 6 cores, and a third of the load from pipelining clients, over TLS. They lasted 22 to 330 s, on 1 to 24 million accounts.
Each figure is one run's p99 of writes, in ms over the floor, at the worst entry point. Misses are in bold, and [the journal](slow-stores.md) has the causes and the designs tried.

| while | aim | write p99 | |
|---|---|---|---|
| nothing else goes on | +25 | +15, +15, +17, **+26** | The last ran for 330 s under Go's tracer, and ended with 40 million ids. Its worst write took +109 |
| one of the leader's stores is paused for 300 ms every 5 s | +40 | +29, +32, +33 | Without hedging it is +266 |
| the same, where the nearest site divides its partitions differently | +40 | **+51, +55** | A capture may then need two round trips to that site. Adding or draining stores leads to this |
| one of them runs for a tenth of the time | +40 | +36, +38, **+43, +70** | The median is then +24 to +29, so any hiccup of the nearest site passes the aim |
| the same, with the partitions divided differently | +40 | **+66, +140** | In the second run the host took 2.8 of the leader's 8 cores |
| the leader's site has 16 stores, on 8 machines | +20 | **+27** | |
| it has 64, on the same 8 | +20 | **+57** | |
| a backup is taken | +40 | +16 | |
| a site catches up on 40 s | +40 | +19 | At nyc the worst second had +34 |
| a site is rebuilt from nothing | +40 | +19 | At nyc the worst second had +48 |
| a third of the leader's site's partitions move, in 11 s | +40 | +15 to +39 | These are the single seconds, at den |

Reads were within +20 in the calm runs. Beside a paused store they had +27 to +40, and beside a slow one +38 to +65.
[Earlier runs](separate-machines.md#the-runs-before-hedging), with five sites and before hedging, had stalls of up to a second.

What each process took with five sites and two stores in each:

| at peak | cores | memory | disk, MB/s | network in + out, MB/s |
|---|---|---|---|---|
| the leader's log | 1.4 to 1.7 | 0.6 GiB | 20 | 29 + 108 |
| another log | 0.3 to 0.7 | 0.6 GiB | 20 | 17 + 17 |
| a store at the leader's site | 1.2 to 1.7 | 2.2 GiB | 16 | 20 + 5 |
| another store | 0.7 to 1.0 | 1.9 GiB | 16 | 8 + 0 |
| a gateway | 0.7 to 1.0 | 0.2 GiB | | 16 + 14 |

While fewer than three sites vote, or another store of its site is down, behind or taking over partitions, each store also writes a redo log, which is not in this table. So does a store that has to flush more than once a second, as under a bulk load. The redo log about doubles what the store writes. It keeps a few flushes' worth of that, and of the tables that compactions have replaced meanwhile.
While a neighbour is down it keeps up to 1 GiB more, and its tables as they were then, unless it runs short of room. [The journal](bug-torn-recovery.md) says why.

### More than the peak

| offered | commit | carried | |
|---|---|---|---|
| twice the peak, for 10 s | `ddff200` | all | No error, and no wait over 0.13 s. Waits were as before 3 s later. |
| the same, with TLS | `143bf3c` | all | No error, and no wait over 0.18 s. |
| twice the peak, for 60 s | `ddff200` | all | The writes' p99 was floor + 72 to 101 ms. |
| twice the peak, for 120 s | `641885f` | all, in the end | **Reads waited up to 5.8 s, and some were refused**, for 12 s in which one store's 4 cores were full. |
| twice the peak, for 60 s, on the busy hosts | `2a98b22` | all, in the end | **Reads waited up to 41 s**, and writes 6.0 s. 368,000 attempts were refused. |
| the same, once reads had a third of a store's time, among other changes | `2436d3d` | all, in the end | **Reads waited up to 15 s**, and writes 6.1 s. 1,900 attempts were refused. |
| twice the peak, for 3 minutes, pipelined, right after [the half hour](#the-peak-from-ordinary-clients) and on its machines | | the writes, and 93% of the reads | The writes' p99 was **floor + 102 to 108 ms**. **Reads waited up to 52 s**, and 10 million were never sent. The other sites' machines of 4 cores were full, and **two of those sites were voted out for a while**. Nothing was refused, and there was no election. |
| 500,000 writes, for 40 s | `641885f` | 460,000 a second | |
| 700,000 writes, for 25 s | `641885f` | 521,000 a second | The furthest site fell 3 s behind, and was voted out until it had caught up. |

In the last, the executor's goroutine was 92% busy: half of that executing, 30% finding which records a batch needs, and 11% making entries. The log process used 2.1 of its 8 cores.

### Reads, by the number of stores

Each store on a machine of one core, with more reads offered than it could answer, for 10 to 20 s, at `073c74e`. Only the leader's site answered.

| stores a site | from Pebble: 256 MiB and 4 million accounts each | of linear | from the cache: 2 million accounts in all | of linear |
|---|---|---|---|---|
| 1 | 85,000 a second | | 1.5 million | |
| 2 | 227,000 | 133% | 2.8 million | 92% |
| 4 | 328,000 | 96% | 3.3 million | **55%** |

On the left the stores are the limit, and the aim of 80% is met; but these are single runs on unequal machines, and against two stores, four give only 72%.
Partitions are dealt evenly, so the slowest machine sets the pace: of four, two were full and one was 55% busy. On the right, four stores are no longer the limit.

### Faults at peak

Sites were cut off silently. A power loss killed every process of a machine and dropped all that it had not synced; the processes were started again 5 to 6 s later, while the load went on.

| fault | at `ddff200` | at `143bf3c`, with TLS |
|---|---|---|
| the leader's site is cut off | worst wait 1.86 s; normal after 5 s | 1.90 s; normal after 4 s |
| it returns after 60 s | voting after 27 s. At lax the p99 was floor + 33 ms at most, but for one second of **+54** | not run |
| the afternoon: four sites are cut off 15 s apart, each as it leads | worst waits 1.62, 1.87, **2.06** and 1.72 s | 1.90, **2.38**, 1.80 and 1.71 s |
| the last site loses power | nothing lost; writes 7 s after the start, and the backlog gone after 34 s | nothing lost; 9 s and 18 s |
| all five sites lose power at once | nothing lost; 10 s and 40 s | nothing lost; 8 s and 15 s |
| and the entry points too | nothing lost; 10 s and 41 s | nothing lost; 10 s and 17 s |

The last site alone carried the peak. When leadership moved back to the best site, clients waited up to 0.6 s.
If that site's stores had only just restarted, they waited **up to 8.6 s**. Since `c8defa9` the lead waits for their caches, and the same move cost 0.4 s.

### A rebuild

At peak, at `641885f`, sea's three processes were started on empty disks. Each store copied 5.6 GB within 53 s, which is 107 MB/s or more, on 2 of its 4 cores, and the site voted
again after 56 s. The links had no limit; [with one](rebuild.md), a rebuild fills 88% of them. In most seconds the others' p99 was within floor + 25 ms, and the worst wait was 0.8 s.

For 5 TB of payments on 8 stores and 10 Gbit/s, these times are **extrapolated** from stores of under 1 GB ([the runs](regrowth.md)):

| the site | time | limited by |
|---|---|---|
| is empty | 1.5 to 3 h | the 56 to 124 MB/s that one store took |
| was away for an hour | 5 to 10 minutes | reading its own 625 GB a store at 1 to 2 GB/s, to [check them](../docs/scaling.md#catching-up-by-difference) |

### The network

Set these on every machine:

    net.ipv4.tcp_wmem = 4096 16384 33554432
    net.ipv4.tcp_slow_start_after_idle = 0

The log goes to each site over one connection. With Linux's default of 4 MiB for its buffer, the furthest at times waited for room.
Prefer CUBIC to BBR on links that lose nothing: see the first two rows at peak, between which all three were changed. Where packets are lost, each timeout stalls
an entry point for 0.2 to 1 s. The demo shows none of this, since its links have delay but are not TCP's to see.

## A store with its share of the ids

    sudo go run ./bench/beyond -ids 340000000 -memory 10240 -cache 2560 -writes 18750 -reads 75000 \
        -receipts 0 -holds 0 -retention 24h -duration 200s -every 10s -lapse-at 90s -crash-at 160s

One site with one store, on a virtual machine of 6 cores, with no network delay. The store is built with as many ids as the disk holds, which is 42% of a real store's 810 million, and has 42% of the memory above.
It starts with nothing in the kernel's cache, and takes twice the share of the peak that one of 16 stores has, on 2.5 million accounts. Each second it is also asked for 500 old ids, drawn evenly. Every answer is checked.

| ids | on disk | a write's p99 in each 10 s | while a fifth of the ids lapse at once | serves after a crash, cold | worst write around that |
|---|---|---|---|---|---|
| none; two runs | | 3.8 to 4.4 ms | | | |
| 270 million, in 8 GiB | 16 GiB | 3.8 to 5.5 ms | 3.9 ms | 1.6 s | 2.3 s |
| 340 million, in 10 GiB | 20 GiB | 3.8 to 5.6 ms | 3.9 ms, and 7 ms at worst | 1.8 s | 2.7 s |

The aims are a p99 within 3 ms of an empty store's, no stall, and 30 s; all three are met at this size. The store took 3.1 GiB at most. The machine's host may have cached what the guest could not, so a real disk may be slower.

## Postings

A store keeps postings for as long as ids, and leaves caching them to the kernel. What it keeps in memory to find them is about a thousandth of their size on disk, beyond `store_memory`.
It also keeps one file open for each million postings that it holds. `holdout_store_postings_disk_bytes` and `holdout_store_statements_disk_bytes` show the sizes.

These figures are for the two archives alone, with 30 million postings on 790,000 accounts, on four shared cores of an AMD EPYC. Ids have 32 hexadecimal digits, and there are no memos.

```sh
go test ./internal/store/postings -run NONE -bench History -benchtime 1x -postings 30000000
```

| | |
|---|---|
| disk for a posting | 54 bytes, and 8.6 for the index of statements |
| CPU for a posting, merges included | 0.8 µs |
| a statement of about 50, from a cold disk | p50 1.2 ms, p99 2.8 ms |
| from the kernel's cache | p50 0.6 ms, p99 2.1 ms |
| of an account with a sixth of all index entries, cold | p50 0.3 ms, p99 1.6 ms |
| the feed, from a cold disk | 5.8 million postings a second |

At the peak, with a third of all payments to one account, a payment took **150 bytes** of each copy: 81 for its id, 60 for its postings and 9 for their index. A fifth of those payments were holds, which make two postings or three.
Postings added 1.1 to 1.6 µs to the 4.7 that a write costs a site's stores.
These are three runs of `bench/history/run` at 377f187, on 32 cores that the whole demo shared. [The journal](postings-archive.md#at-the-peak) has each run. [The feed's page](earlier-measurements.md#the-feeds-speed) has the speed of readers and statements at the peak.

The disk can hold a sixteenth more postings than are kept, and a third more of the index. A plain backup folder is not compressed, and needs about 95 bytes for each posting.

## A store beyond its memory

    sudo go run ./bench/beyond

One site with one store, on a virtual machine of 6 cores, with no network delay. The store has a budget of 512 MiB, and a cgroup leaves the kernel 256 MiB more to cache its files.
Each second it takes 50,000 transfers and steps of holds, 10,000 new keys (receipts of about 220 bytes), 2,000 holds that stay open, and 40,000 reads of 2.5 million accounts.
That is over five times the writes that one of 16 stores takes at peak. Each second it is also asked for 500 each of old ids, lapsed ids, old keys and old holds,
drawn evenly from all that there are. Ids lapse after 15 minutes. Every answer is checked.

| minute | on disk | times the budget | most memory so far | ids | memory for an id | read from disk | writes a second | p99 of a write | of an old id | of an old key |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 0.4 GiB | 0.7 | 403 MiB | 2.5 M | 2.8 B | 0 MB/s | 62,000 | 4.5 ms | 4.3 | 3.6 |
| 5 | 1.5 | 3.1 | 459 | 12.6 | 2.2 | 33 | 62,000 | 5.3 | 5.7 | 5.8 |
| 10 | 3.1 | 6.1 | 473 | 25.3 | 1.7 | 56 | 62,000 | 5.7 | 6.2 | 6.1 |
| 15 | 4.6 | 9.1 | 476 | 38.1 | 1.2 | 60 | 62,000 | 6.0 | 6.5 | 6.5 |
| 20 | 5.3 | 10.6 | 476 | 38, and 4 lapsed | 0.9 | 83 | 62,000 | 7.7 | 8.2 | 7.6 |

The worst minute had a p99 of 10 ms, and the worst wait was 0.39 s. The machine's host may have cached what the guest could not, so a real disk may be slower.

**Memory stays put, and the disk pays.** As ids outgrow their filters, each new one costs more reads, until the disk has no more to give. Reads then wait first, for writes go ahead of them.
(They have since been given a third of a store's time, and these runs were not repeated.)
Two harder runs found that point:

| flags | ended with | most memory | p99 of writes | of reads |
|---|---|---|---|---|
| `-memory 1024 -cache 512 -writes 100000 -receipts 20000 -holds 4000 -duration 24m -retention 20m` | 13.4 GiB, 100 million ids | 963 MiB | 10 to 23 ms up to 13 times the budget; then 70 | 7 to 89 ms; then **2.9 s**, at 225 MB/s and 0.8 bytes an id |
| `-memory 256 -cache 128 -accounts 1000000 -duration 15m -retention 10m` | 3.8 GiB, 25 million ids | 224 MiB | 5 to 21 ms up to 13 times; then up to 289 | 3 to 32 ms; then **up to 17 s**, at 300 MB/s and 0.5 bytes an id |

So watch `ids.memory_bytes` against `ids.records` in a store's status. Below one byte an id, add stores or memory.

## Trying a large cluster

[`bench/prefill`](../bench/prefill/main.go) gives a new cluster a large past by writing its stores' files directly. It then checks random parts of that past through a gateway: retries, lookups, postings, statements, keys and balances.

    go build ./bench/prefill
    ./prefill plan  -cluster big/cluster.toml -accounts 40000000 -payments 1000000000
    ./prefill build -cluster big/cluster.toml ash/store-0=/data/store-0 ash/store-1=/data/store-1
    ./prefill check -cluster big/cluster.toml      # once the cluster serves

Run `plan` once, after `holdout init`. It writes the plan into the cluster file, so every machine with that file builds the same past. Build each store on its own machine, and then format and start the rest as for any new cluster.
The past has no open holds, no refusals and no postings for the opening of accounts. `bench/prefill/one-site` does all these steps for one site on one machine, and adds a load. [The journal](prefill.md) has the design.

We ran it twice at `55d74c43`, on a virtual AMD EPYC with 32 cores and 128 GiB. Our copy of the script waited until the log was [warm](../docs/log-memory.md#warm-and-cold), and kept the load to the first 10 million accounts.

    SETTINGS="store_memory=3GiB" LOAD="--writes 18750 --reads 75000" \
      bench/prefill/one-site 10000000 -payments 15000000 -memo-bytes 128 -keys 7000000
    STORES=8 SETTINGS="store_memory=4GiB log_memory=16GiB" LOAD="--writes 150000 --reads 600000" \
      bench/prefill/one-site 200000000 -payments 10000000

| one run each | one store, with four times its memory in data | 200 million accounts in eight stores |
|---|---|---|
| the build | 12.0 GiB in 64 s | 5.6 GiB in 258 s |
| until the log was warm | 41 s | **Not reached.** It was about 13% warm when our time limit ended the run, a minute after the start. |
| the most memory in use, without the kernel's cache | 4.8 GiB. The store ended with 2.1. | 18.9 GiB until then |
| the checks' p99, by kind of question | 2.4 to 4.0 ms alone, and 5.4 to 9.0 beside the load | not run |
| the load's p99 | 5.8 ms for writes, and 4.1 for reads | not run |

In the first run every answer was right, and the audit passed. **The kernel's cache was not limited and had room for the whole store,** so these waits say nothing of reads from a disk. Nothing larger has been built.

Index: speed, in the order of the work | the runs on separate machines and beyond memory that the page on capacity used to hold
