# What the fixes since release 1.2.0 cost

**Method.** Release 1.2.0 (`ef9ce5b4`) and `bbcb8a3d` ran `bench/peak` alternately, three times each, on an idle machine with 32 cores. That is 150,000 writes and 600,000 reads a second on 40 million accounts, with default settings.
The first rows are for the 20 s before the first loss.

| run by run | 1.2.0 | with the fixes |
|---|---|---|
| a write's p99 over the floor, ms | 378, 43, 3,104 | 149, 400, 175 |
| writes that waited over 2 s | 0, 0, 66,335 | 0, 0, 0 |
| the logs' cores | 5.2, 5.3, 4.4 | 4.6, 4.5, 4.4 |
| the stores' cores | 12.9, 12.1, 17.1 | 10.4, 10.4, 13.2 |
| the gateways' cores | 2.5, 2.5, 2.2 | 2.4, 2.6, 2.4 |
| MB/s written to disk | 334, 312, 257 | 507, 451, 486 |
| the servers' cores with one site left | 9.3, 9.4, 9.9 | 6.9, 7.3, 6.8 |
| seconds that the CPUs waited for their host, in the whole run | 26, 11, 71 | 20, 11, 7 |

**The clear cost is about half as many disk writes again.** We attribute that to the redo log, which is no longer paused. A log may also take 3 GiB more memory, since the default `log_memory` is now 4 GiB.

The servers need about three cores fewer. The likely reasons are that memory and [the stores' better cache](bug-return-at-the-peak.md#a-third-attempt-the-sources-reads), which would hide any cost of the other fixes.

The p99 varies too much to show a difference, because the stores are still compacting the accounts that have just been opened. Both builds were offered a fixed load, so the highest throughput was not measured.

## Latency and the highest throughput

Release 1.2.0 and `24c4dcfb` ran this alternately, three times each, on the same kind of machine. Each made its own load, and every balance was right.

    bench/measure --accounts 10000000 --pipeline --day 0 --writes 150000 --reads 600000 --duration 20s \
      --then --writes 900000 --reads 0 --duration 10s

| run by run | 1.2.0 | with the fixes |
|---|---|---|
| a write's p99 at the peak, ms over the floor, at the worst entry point | 21, 17, 18 | 627, 164, 2,001 |
| a read's, likewise | 17, 12, 14 | 45, 25, 69 |
| the servers' cores at the peak | 14.5, 12.1, 12.2 | 12.0, 13.2, 13.0 |
| MB/s that the stores wrote then | 167, 161, 164 | 339, 349, 340 |
| most writes a second, thousands | 474, 485, 516 | 312, 379, 291 |
| seconds that the CPUs waited for their host | 12, 13, 3 | 11, 20, 90 |

**So the fixes cost about a third of the highest throughput, and a write's p99 at the peak is nine to a hundred times as far over the floor.** The noise of the runs above had hidden that.
We suspect that the logs' syncs wait behind the ten redo logs, since all sites share one disk here. No run has confirmed that, and none had a disk for each process. It may also be behind some of the late writes in `bench/peak`.

Index: speed, in the order of the work | release 1.2.0 against its fixes, at the peak
