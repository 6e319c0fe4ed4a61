# One client's holds stopped all writes for seconds

**Who found it.** An independent model testing the system's limits.

**How it showed.** One client pipelined holds of an hour for 100,000 payers, with three sites on eight cores and no fault. All writes stopped for 3 to 7 s at each write-back, and the lead moved. Release 1.3.0 took three times as many holds.

**Cause.** [The index of open holds](index-of-holds.md) kept its recent entries in a map of B-trees, with a string for each. No budget counted them, so the heap stood at its limit and the collector never rested. Each write-back then copied, sorted and deleted them one by one. Our benchmarks' holds end within seconds, and so never showed it.

| option | why not, or why |
|---|---|
| Count the map, and keep it | The collector would still follow its pointers, and the write-back would still empty it entry by entry. Not built |
| Runs without pointers, sorted when somebody reads | A third structure beside the segments and the lists, with its own rule for when it may go. Not built |
| **Keep each entry in the layer that has its record** | Chosen. It needs no budget and no lifetime of its own |

**Fix.** A segment notes eight bytes for each open hold. The write-back lists have the entries as ordinary keys, in shards by payer, so they are counted and sorted like any record. A view has the index as it has everything else, and a reader merges the three layers.

That left waits of about 0.6 s. A write-back took longer than the free quarter of the buffer lasts. Two thirds of it went to the expiry index: a hash lookup for each entry, and a sort that missed the cache at each comparison. The entries now come from a sorted pass over the lists, and are sorted while the files are synced. In a profile of 20 s, the writer's time in write-backs fell from 5.9 to 2.8 s.

## Results

These are runs of 45 s on eight cores of a busy machine, whose disk others used too. The last five were made in turn.

| | holds a second | another client's slowest payment, s |
|---|---|---|
| before | 62,000 | 3.8 |
| the entries in the layers (558c2c34) | 131,000 | 0.58 |
| with [one batch at a time](bug-long-holds-pass-the-stores-memory.md) (1949ab12) | 151,000 | 0.56 |
| with the shorter write-back (7bc650d1) | 127,000 and 122,000 | 0.06 and **0.89** |
| now | 151,000, 131,000 and 138,000 | **0.62**, 0.07 and 0.13 |
| release 1.3.0 | 137,000 and 129,000 | 0.11 and 0.07 |

The rate is that of 1.3.0 again. **Two of the last five runs missed the goal of 0.3 s,** and we have no trace of either. In an earlier such wait, goroutine dumps had one store's writer in an fsync and two waiting for Pebble's flush. So we suspect the shared disk, but release 1.3.0 had 0.08 to 0.34 s on it in four runs.
With the least `store_memory`, 230,000 holds a second on 3 million accounts made the other client wait 0.5 to 0.9 s.

**Tests.** `TestABatchOfHoldsWithLongIDsStaysWithinTheBudget` fails if the entries are not counted. `TestTheHoldsOfAPayerAreExactInEveryLayerAndAfterEveryCrash` checks the answers.

**Cost.** A page of HOLDS sorts its payer's entries since the last write-back, where it used to seek in a tree. That is bounded by the budget, and a large sort goes to the workers of long reads.
A short hold takes about 90 bytes more in the lists, so write-backs come somewhat sooner. We have measured neither. The format is unchanged.

Index: availability | the index of open holds was in no budget, and stalled every write-back
