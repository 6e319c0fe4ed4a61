# A site with one store lost up to 30 s with its last log

**How it showed.** By reading. Checkpoints and the redo log were [built to bring several stores to one position](bug-torn-recovery.md), so a store without neighbours kept neither.
But the redo log also lets a recovery go forward from the last flush. A site with one store, which is what `holdout init` makes, went on from that flush, and a store with over 160 MiB flushes only every 30 s. The documents promised "all but the last seconds".

| option | bound | cost |
|---|---|---|
| Say so in the documents | 30 s | none, and the default shape stays the worst |
| Flush every second at such a site | 3 to 4 s | 30 times as many flushes, and every twelfth rewrites the level below. Not built |
| **Keep the redo log at every site** | 2 to 3 s | each effect is written once more, in sequence, with a sync four times a second that no client waits for |

We took the last. It also removes a special case, and the files are those that release 1.1.0 writes at larger sites, so it needs no format.

**The test.** `TestASiteOfAnyShapeKeepsWhatItsStoresHadLoggedButNotFlushed` cuts the power at sites of one, two and three stores, and compares every record. Before the fix, the first went on from its flush.
With real processes and 200 MB of data, we killed such a site 15 s after a flush and removed its log. Release 1.1.0 lost 16.7 s of writes, and the fix lost 1.9 s.

## The cost

Such a store writes 2.3 times as much to its disk: about 120 more bytes for each write of a client. These are the commits before and after, alternately, with all five sites and the load on three cores of a shared machine. No answer was wrong.

    STORES=1 bench/measure --pipeline --accounts 200000 --writes 15000 --reads 15000 --duration 25s
    STORES=1 bench/measure --pipeline --accounts 50000 --writes 2000 --reads 2000 --duration 12s

| run by run | writes a second | before | after |
|---|---|---|---|
| MB/s that the five stores write | 15,000 | 7; 7; 7 | 16; 16; 16 |
| cores that they use | 15,000 | 0.7; 0.7; 0.6 | 0.7; 0.7; 0.7 |
| write p99 at nyc, in ms | 15,000 | 294; 260; 181 | 389; 251; 278 |
| write p99 at nyc, in ms | 2,000 | 203; 114; 131 | 117; 112; 116 |

At 15,000 the cores were saturated. The p99 was worse in two pairs of three there, and better in all three at 2,000, so these runs settle nothing about latency. We did not measure the peak.

Index: the operator's commands | a site with one store lost up to 30 s with its last log, where others lost 2 to 3
