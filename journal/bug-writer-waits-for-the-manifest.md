# A store's writer waited for every sync of the MANIFEST

## How it showed

On busy cores, `TestNothingIsReportedFlushedBeforeItIsSynced` failed now and then with "waited in vain until the writer has gone on".
The test holds up a sync of Pebble's MANIFEST, and expects five more entries to leave the window. Eight processes repeated it on three cores, and all eight got stuck within 75 s.

## The cause

The first guess was that Pebble had stalled writes, with too many memtables waiting. The stacks showed otherwise: in all eight, the writer was in `fitBlockCache`.
That runs after each layer and calls `DB.Metrics`, which waits for the lock that a flush or a compaction holds while it syncs the MANIFEST.
The writer therefore stopped after one layer, and the test passed only when its five entries happened to share one.

No answer was wrong. A slow sync kept the window from draining into memtables that had room.

## The fix

`fitBlockCache` now works in the background, in at most one goroutine. Under the same load, the unchanged test then passed 800 times of 800 on the real clock. The effect on throughput was not measured.

In [virtual time](virtual-time.md) the five entries share a layer, which would have hidden the bug. `TestTheWriterGoesOnWhileAFlushSyncsTheManifest` writes three layers during the stall, and failed three times of three without the fix.

The writer still calls `Metrics` once after each flush, where it syncs its receipt and so waits for the disk anyway. It also does so while the disk is short of room, where it needs the answer before it may go on.

Index: availability | a store's writer stood still while Pebble synced its MANIFEST
