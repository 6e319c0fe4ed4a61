# An empty batch allocated as much as a whole write-back

## The problem

We took a profile of a saturated store's allocations to see [where its garbage came from](store-write-path.md). In 13 s, 294 MB of 2,550 were allocated by Pebble's `Batch.SeqNum`, which should allocate nothing.
Another 193 MB came from a write-back's batch that grew by doubling, although we give each its exact size.

## The cause

We passed that size as `pebble.WithInitialSizeBytes`. Pebble pools its batches, and a pooled batch keeps both its options and any small buffer. That went wrong in two ways.

- The sweep of the expiry index commits a batch ten times a second for each queue, which is usually empty. Whenever it drew a former write-back's batch from the pool, it allocated the write-back's size again.
  That was 48 MB in this store of 1 GiB, and can be 384 MiB. The memory was never touched, so no profile of the CPU showed it. But it counted towards the heap's limit.
- If a write-back drew a batch that still had a small buffer, Pebble ignored the size.

## The fix

`NewBatchWithSize` takes the size without keeping it. `TestTheSizeOfOneBatchDoesNotPassToTheNext` fails without that.
In the same run afterwards, batches took 244 MB instead of 637. On four saturated cores the store's CPU for a write did not change by more than the noise (5.5 and 5.7 µs).

Index: the last copy | a pooled batch kept the size of a write-back, and allocated it again for nothing
