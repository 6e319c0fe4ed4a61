# The first version, release 1.3.0 and the present code, in turn

**At the peak, a write's p99 fell from seconds to 69 to 446 ms, on two thirds of the release's cores. On a busy host it was 1,362 ms. The highest rate rose by about a quarter. Every goal is still missed.**

## The runs

A model ran [the first version](baseline.md) (`7ae3d888`), release 1.3.0 (`7970acd`) and `60d73e32` in that order, three times, on one virtual machine with 32 AMD EPYC cores, 128 GiB and one disk. The commits after `60d73e32` were not measured. They include a change to [when the lead leaves a slow disk](slow-disks-on-separate-machines.md).

    bench/measure --accounts 40000000 --pipeline --day 0 --writes 150000 --reads 600000 --duration 120s
    bench/measure --accounts 10000000 --pipeline --day 0 --writes 900000 --reads 0 --duration 30s --give-up 1s

The release and the present code had the present script and load generator, with `HOLDOUT` and `LOAD` naming the binaries.
**The first version had an easier task.** It ran its own script and simpler load, on 2 million accounts for 20 s, and keeps no postings. In a trial on 10 million it carried 25,000 writes a second, but its host was then taking a quarter of the cores. Its rate is what it carried beside the peak's reads.

Latencies are in ms, over the floor at the worst entry point. *Steal* is the core-seconds that the host took during a run, with its set-up and audit.

| the peak, run by run | first version | release 1.3.0 | `60d73e32` |
|---|---|---|---|
| steal | 95; 1; 3 | 93; 29; 4 | 3; 21 |
| thousand writes a second, of 150 | 71; 101; 96 | 150; 150; 150 | 150; 150 |
| a write's median | 8,938; 5,185; 5,326 | 82; 57; 37 | 11.3; 12.1 |
| a write's p99 | 12,983; 9,930; 9,960 | 3,844; 1,620; 2,095 | 69; 446 |
| the slowest write, with the floor | 13,050; 10,002; 10,035 | 4,180; 1,868; 2,345 | 355; 1,027 |
| a read's p99 | 371; 106; 283 | 1,499; 240; 7,326 | 14; 24 |
| cores of the logs | 2.5; 2.7; 2.6 | 4.3; 4.1; 4.2 | 4.4; 4.6 |
| of the stores | 13.2; 13.1; 13.3 | 11.7; 10.9; 9.4 | 4.5; 4.9 |
| of the gateways | 2.2; 2.4; 2.4 | 2.3; 2.3; 2.2 | 2.3; 2.5 |
| MB/s that the logs wrote | 352; 450; 434 | 130; 125; 123 | 153; 147 |
| that the stores wrote | 96; 101; 98 | 371; 382; 374 | 253; 253 |
| elections after the first | not kept | 2; 2; 2 | 0; 0 |

| 900,000 writes a second offered | release 1.3.0 | `60d73e32` |
|---|---|---|
| steal | 1; 1; 0 | 0; 2; 2 |
| thousand carried a second | 180; 249; 242 | 242; 299; 304 |
| the servers' cores | 16.2; 15.8; 16.3 | 10.6; 13.4; 13.5 |
| MB/s that they wrote | 579; 638; 635 | 482; 629; 639 |
| elections after the first | 4; 4; 2 | 0; 1; 3 |

No answer was wrong in any run of these tables, and every balance was right.
**The figures and the verdict of the present code's third peak were lost,** because our script printed more than was kept. Its steal was 3, and it had no election.
We repeated it alone on another machine, whose host took five cores on average (a steal of 1,557). **There a write's p99 was 1,362 ms,** its median 16 and the slowest 1,567. A read's p99 was 369, and the servers took 13.5 cores. The peak was carried without an election, and the audit passed. No sync took over 125 ms, so that tail came from the lost cores.

- **The whole gain in CPU is the stores'.** The logs take 7% more, and write a fifth more.
- **On a quiet host, the tail is the disk's.** The run with a p99 of 446 ms had a sync of over 750 ms. [Earlier runs](where-writes-wait.md#alternately-with-release-130) had 85 to 140.
- **The highest rate is the disk's too.** Both builds end at about 635 MB/s, with syncs of 300 to 500 ms in the present one. So the rate rose only as far as the bytes for a write fell. [With files in memory](gates-at-full-size.md#throughput-and-cpu), it was 410,000.
- **Under that overload the lead still moves because "its copy has a hole",** in two runs of three, although [trailing stores no longer count as one](what-moves-the-lead.md#stores-that-trail-are-no-hole). No line of the logs named a store. A store that waits 1.2 s for the disk would explain it, which we have not shown.

## What each change gained by itself

Each figure is from the entry that it links to, and compares that change with the build just before it, unless it says otherwise. The sizes and machines differ, so the gains do not add up. Many are single runs on shared cores.

| change | what was measured | before | after |
|---|---|---|---|
| [Payments are not slowed for a lagging store](payments-beside-a-slow-store.md#the-allowance-alone) | a write's p99 at the peak | seconds | seconds: no gain alone |
| [Stores flush at different times](payments-beside-a-slow-store.md#the-two-changes) | a write's p99, three sites, ms | 48 to 62 | 27 to 43 |
| [Accounts leave Pebble](accounts-leave-pebble.md#measurements), against 1.3.0 | a store's µs; bytes for a write | 13.3 to 14.5; 631 to 650 | 6.7 to 7.0; 537 to 540 |
| [Folded postings](folded-postings.md#measurements) | likewise, with one store a site | 5.47; 521 | 5.52; 373 |
| [One table](one-table.md#what-it-gained) | a store's µs for a transfer; its MiB | 2.7 to 3.0; 1,940 | 2.6 to 3.0; 1,300 |
| [A smaller index of statements](index-of-statements.md#measurements) | its bytes for a write; ns for an entry | 75; 557 | 20; 186 |
| [Smaller ids](smaller-ids.md#what-was-built) | bytes for an id | 94 | 72 |
| [Steady writes to the disk](steady-disk.md) | a log's p99 beside a large write, ms | 215 | 3, but no gain was shown on a cluster |
| [Saved sums](saved-sums.md#what-a-return-reads) | core-seconds of a return that compare old ids; in all | 1.5 to 1.6; 14 to 15 | 0.04; 12.7 |
| [Direct reads](direct-reads.md#measurements), with some changes to writes | a store's µs for a read | 3.4 | 2.9 |
| [Four small changes in the store](store-profile.md#what-we-changed) | µs for a write; a read, by the profiles | | 0.26; 0.14 fewer, but a whole run showed no gain for a write |
| [Windows replace the budgets](one-flow-control.md#rates) | thousand pipelined PINGs; transfers a second | 183 to 194; 141 to 176 | 2,200 to 2,230; 216 to 236 |
| [GETs travel as one MGET](one-flow-control.md#rates) | thousand GETs a second | 495 | 958 to 992 |
| [Three changes at the leader](leaders-path.md#each-part-of-the-median), measured together | a write's median, ms, with files in memory | 10.1 to 11.0 | 9.2 to 9.6 |
| [Faster decoding](leaders-path.md#decoding) | ns for a write, to decode; to expand | 350; 832 | 221; 739 |
| [Copies give way](copies-give-way.md#at-full-size), with fixes to the windows | the slowest write of a return on a busy host, s | 62 | 1.6 |
| [More workers for fetches, and then overlapped reads of ids](cold-leader.md) | thousand writes a second at a cold leader | 70 | 113, and then 146 |
| [The table borrows the cache](table-borrows-the-cache.md#what-it-gained) | reads that miss it, with limits | 28% | 0.1 to 1.5% |
| [Room for the collector](table-borrows-the-cache.md#the-collector-at-its-limit) | µs for a transfer, in a store of 512 MiB; of 3 GiB | 6.4; 2.8 | 4.4; 2.7 |
| [Reads from the leader's memory](reads-from-memory.md#the-measurement), taken back | µs for a read | 0.58 | 0.53 |
| [Cards, limits and references](leaders-path.md#a-plain-transfer-pays-3-of-the-executor), against 1.3.0 | the executor's ns for a plain transfer | 1,071 | 1,106, a loss |

**Moving accounts out of Pebble gave most of the CPU, and folded postings most of the bytes.** We had expected the most from the table, which saved memory and little else.

Index: speed, in the order of the work | the first version, release 1.3.0 and the present code in alternate runs, and what each change gained by itself
