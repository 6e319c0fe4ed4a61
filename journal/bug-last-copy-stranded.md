# Nobody would hand over the last copy

**How it showed.** In the case `last-copy-stranded`, one site lost its log and the other a store. An intact store and an intact log had everything between them, and half of the partitions stayed unreadable.

**The cause.** A store that its own log cannot feed refused to supply.

**The fix.** It supplies, and the asker checks the position as ever. If it has begun a rebuild and the source is then lost, it supplies from the database that it set aside, and the partitions that have arrived. The database of a store that has left the cluster can be [given to its successor](../docs/runbooks.md#a-damaged-last-copy).

**The tests.** `TestAStoreThatItsLogLeftBehindStillSupplies`, `TestTheDatabaseThatARebuildReplacesStillSupplies`, `TestADrainedStoresDatabaseCanBeGivenToItsSuccessor`.

**The cost.** A rebuild that is held up keeps a second database open, with the least memory.

## The attempt to break it

An independent review read every path by which such a database supplies, and found none that gives stale data or another history: the asker checks the index of each piece, and a database that a recovery gave up is not offered.

It found two holes. A database that was set aside for damage offered all its partitions unread, and a peer that is short of room deletes its own on the strength of an offer. And after a crash between setting it aside and making the new one, it was never offered. Both are mended with [two damaged copies](bug-two-damaged-copies.md).

Index: the last copy | nobody would hand over the last copy
