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
