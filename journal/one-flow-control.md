# One flow control: windows of bytes replace the gateway's budgets

[A check of the changed tests](changed-tests-checked.md) measures what else the windows do worse than the budgets.

A model made every run here, on a virtual AMD EPYC whose other cores were busy. Unless it says otherwise, each figure is from one run.

## The problem

A pipelined write passed a delay window, a volume and one of eight budgets, and then the stores' debt. Each answered the same delay, and took the others' queues for the cluster's.
The budgets also capped an idle cluster. A pipeline got 6% of Valkey's PINGs, and one site's transfers waited for their budget about 80% of the time.

## The design

A gate is a window of bytes with a fair queue before it. [The gateway's notes](../internal/gateway/admission/README.md#windows) have the rules. There are four kinds of window, which differ only in their target and their start.
The stores' window gets its bytes back when the leader says that every voter has applied them, which is a new field in format 9. In format 8 the leader still counts lag as debt, and a gateway holds bytes back for 60 ms for each run of it. So one rule at the gateway serves both formats.

## Three windows that lost

A model in simulated time has twelve shards before one queue, each wanting three times its share. It must keep every latency within 300 ms of the floor, and give each shard a third of its share.

| window | what happened |
|---|---|
| **What was answered within a round trip and the target, and 32 KiB.** | Not built as it stands. If latency stays above the horizon for another reason, such as a slow disk, its rate falls to 32 KiB for each excess of latency. That is 1,200 transfers a second at an excess of 100 ms. |
| **The same, with a memory of its peak, and a probe** ("Replace the budgets with windows that sum recent answers", `6f007c6e`). | It passed the tests of storms. But when the capacity fell to a tenth, the latency rose to 4 s. Commands leave and return in clumps, and one clump fits in the horizon however late it is, so such a window never shrinks. Scaling late answers down left 0.7 to 1.3 s, and shares of 14%. |
| **Steered by latency, with each window probing when it sees fit.** | A window that probes alone finds the others' queue, takes it for a slow machine, and aims beyond it. The others then do the same. The latency rose from 0.24 s to 1 s within 30 s. |

The window that was kept changes by half the ratio of its horizon to each answer's latency, as FAST TCP's does, so clumps do not matter. Its probe is like BBR's, and five details were each needed.

- All gateways probe at whole seconds of the log's time, and the period depends only on the latency, which they share.
- The probe cuts to a quarter. After a half, the new horizon was so close to the old that noise pushed it up.
- It ends only at a command that left after the old queue was gone. The first answer had come too early, and differed between shards by a factor of two.
- The window does not grow just after it. Those that happened to see the empty queue had doubled, and the least share fell to 11%.
- Only a probe that removed nearly nothing may raise the horizon. Otherwise a flood of reads, probing alone, came to aim beyond the writes.

With eight phases of each trouble, the worst latency was 102 ms over the floor with none, 120 with a tenth of the capacity, and 290 when the machine was 300 ms slower. The least share was 45%.
**A fall to a thirtieth can still leave 5 s, 12 to 22 s later.** A probe also costs throughput while a slow machine is saturated: the least share there was 45 to 84%.

## Windows alone did not protect neighbours

We guessed that a flood would add the target, 100 ms, to the others' writes. On eight cores, at 4,000 writes and 16,000 reads a second, the drill `neighbour/floods` showed otherwise.

| p99 of writes over the floor, ms | budgets | the summing window alone |
|---|---|---|
| pipelined transfers | 50 | 2,856 |
| pipelined SETs of 1,800 bytes | 48 | 6,848 |
| pipelined reads | 67 | 264 |
| SCANs with a slow pattern | 24 | 1,112 |
| aims met, of 38 | 35 | 24 |

A window finds the cluster's capacity within a second, and a reply does not wait for the stores. We did not trace these waits. The likely cause is that the stores fell behind until the leader stopped all writes, at 750 ms. Three rules were added together.

- **Beside a crowd of unpipelined clients, the windows of large commands yield.** They keep that crowd's delay to 10 ms, do not probe, and grow by a fifth in a second. A patient pipeline then passes those gates too. This is the budgets' rule, kept only for when there is somebody to protect.
- **A host keeps to the pace of a yielding window** on the heavy paths, since a window cannot be smaller than one command.
- **The stores' target is 400 ms,** and not 1 s.

A visitor also waited 5 s beside huge DELs. Each had taken its room in the stores' window, and then waited for its host's rest. A command now takes most of that room only as it leaves.

On three saturated cores, at 1,200 writes a second, the p99 of writes was then 67 ms over the floor with no flood, and 67 to 113 ms beside the nine floods. No wait reached a second.
On the eight cores, 33 of the 38 aims were met. Writes were 24 to 60 ms over the floor beside eight floods, and 88 ms beside DELs of 10,000 long names, where the budgets had given 36. The worst wait was 0.21 s.

The gateway's fetches of the feed have a window of their own, and its own work yields likewise. Both were first held at fixed low rates beside a crowd. By our reckoning that would have left readers behind at the peak, and capped a shard at 14,000 small MULTIs a second.

## The fair queue

Flows took turns of four commands, and the budgets had a second queue by bytes and sizes. One queue by bytes now serves all gates and the gateway's own work. It is start-time fair queueing, since a round robin with a deficit would spin for commands of 1 MiB.
A host is refused only once it has had turns for 0.5 s and still waits. With eight flows or more nobody is spared, because a storm from a thousand hosts with one connection each must still be shed.

## What was given up

- **Large reads of one value no longer share a fetch unless they leave together.** They shared while they waited for a budget.
- **A store that stops slows a bulk load for up to a second,** until the leader no longer counts it as working. One that works at a twentieth of the load's speed now holds the load to that for good, where it used to lose its vote.

Two guesses stay. Without that of a client's patience, a pipeline of payments must be declared or it is refused.
The learning of short timeouts was deleted, and came back because a test of storms needs it. A shard that shortened its queue alone had got 14 to 26% of its share, so its window now keeps two fifths of its size.

## Rates

`bench/onesite` ran `bench/commands` on three cores, with pipelines of 0.5 s. The two builds and Valkey 9.1.0 ran in turn, three times. The builds also differ by other work on the stores.

| thousands a second | budgets | now | Valkey |
|---|---|---|---|
| PING | 194; 183; 183 | 2,230; 2,203; 2,220 | 1,950; 3,192; 3,153 |
| GET of 100 bytes | 254; 255; 269 | 743; 768; 761 | 1,039; 1,405; 1,711 |
| MGET of 10 | 30; 29; 29 | 159; 157; 143 | 372; 287; 351 |
| SET of 100 bytes | 132; 154; 141 | 205; 185; 196 | 207; 169; 166 |
| TRANSFER | 141; 169; 176 | 216; 226; 236 | |
| GET of 1 MiB | 0.04 | 0.44 to 0.49 | 3.0 to 3.1 |

The windows gave all of that but for GET, which they took only to 368,000. Its gateway was then the limit, at 2.2 µs each.

| change | thousand GETs a second |
|---|---|
| No gap between rounds is longer than a round trip. | 372, against 368 in an earlier run, so no gain showed. Kept, since by arithmetic the gap alone held this client to 500 |
| Waiting less for readers, batches of 256, or no gap at all | 482 to 584, against 419 and 543. Not kept |
| **Up to five GETs of short values travel as one MGET,** and the buffer of replies doubles | 958 and 992, against 496 and 495 |

GETs are merged only after 16 short values and no long one, since a long value in a merged command costs a round trip each time.
**A transfer's CPU at the gateway was not cut.** It is about 1.5 µs on one full pipeline, and its profile is flat. A BALANCE is unchanged too.
A shard's stream now holds 98,304 commands, which is 1.4 million a second at 70 ms. No run here came near that.

Index: availability | windows of bytes replace the budgets: three designs that lost, and why neighbours still need work that yields
