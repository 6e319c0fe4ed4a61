# Holds with long ids took a store to twice its memory

**Who found it.** An independent model testing the system's limits. Another, testing the new store, passed the budget with three million ordinary open holds.

**How it showed.** 300,000 holds with ids of 1,000 bytes expired together. A store with `store_memory = "256MiB"` took 457 to 513 MiB of anonymous memory.

**Causes and fixes.** We took them in this order, and ran the case after each group.

| cause | fix | peak, MiB |
|---|---|---|
| | | 486 |
| The budget counted an id once, and a batch has it three or four times | `writeBackBytes` counts the batch by its real bytes | |
| A search kept up to 65,536 whole ids | It ends at 4 MiB for each queue | 266 |
| While flushes were slow, Pebble kept up to four batches on the heap | The writer makes no batch while another waits | |
| A batch passed its budget by a whole segment, several times enlarged | It ends before another such segment would not fit | |
| A list kept up to four times the memory that it had used | Twice at most | 223 |

We had not expected the third. Pebble stalls writes at three memtables, and a large batch stands in for one.

The program's own pages were then 54 MiB resident, where the budget had 32. It now has 56.

## Other mixes

One store of 256 MiB took these in turn, on six cores. The figures are its peaks in MiB.

| load | anonymous | with the program's pages |
|---|---|---|
| 3 million accounts | 141 | 195 |
| 3 million open holds | 203 | 257 |
| SET and GET of 40 KB | 204 | 258 |
| SET and GET of 1 MB | 231 | **285** |

So the store's own memory keeps within the budget. Values of 1 MB still pass it if the program's pages count, which the kernel can take back. Nothing counts the frames and answers under way, or Pebble's buffers for blocks of that size.

**Tests.** `TestABatchOfHoldsWithLongIDsStaysWithinTheBudget`, `TestASearchEndsOnceItsKeysAreLarge` and `TestOnlyOneLargeBatchWaitsForAFlush`.

**Cost.** The caches have 24 MiB less: a fifth at 256 MiB, and 3% at 1 GiB. A slow flush now holds the writer back one or two batches sooner. We have not measured the peak with that.

Index: availability | a write-back's batch, and the batches that wait for a flush, were not counted by their bytes
