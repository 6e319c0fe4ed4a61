# A store's writer waited for the manifest's sync

**How it showed.** On a loaded machine `TestNothingIsReportedFlushedBeforeItIsSynced` failed: the writer did not go on while a sync was held up. Twelve copies under `-race` on two cores showed it ten times within 40 s.

**The cause.** After each layer and each flush the writer read Pebble's metrics. They take the manifest's lock, which a flush or a compaction holds until the disk has synced. So a slow sync stopped the writer after one layer, and the test passed only if its last entries fell into that one. It cost time, and no data.

**The fix.** Another goroutine reads the metrics when the writer asks. The writer still reads them itself on a disk that is short of room, to decide whether it may write at all.

**The test.** `TestTheWriterDoesNotWaitForTheManifest` writes three layers during one sync. The test that showed the bug is unchanged.

**The cost.** The size of the block cache, the count of runs and the size of the tables follow a moment later.

## The attempt to break it

None has been made.
