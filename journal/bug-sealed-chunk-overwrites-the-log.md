# A peer's old record overwrote a newer write during a copy

**Found by** `TestMovesAreExactAtEveryPositionAndAfterEveryCrash`, on a busy machine. With 16 histories at a time on three cores, 3 of 51 read a wrong value. Commit e3e84fb1 had caused it, and no release had it.

**Cause.** `Ingest` leaves out the records that the log has overtaken, and looks only at Pebble for them. That is sound as long as the write-back table reaches Pebble after the chunk.
But a commit that seals writes the table back first. The chunk then replaced the log's newer write or deletion for good.

**Fix.** `Ingest` looks inside the commit, after any write-back (3bbfd136).

**Cost.** None: the same write-back comes a moment earlier.

**Tests.** `TestTheLogWinsOverAChunkThatBringsAWriteBack`, and `TestTheLogWinsOverAChunkThatIsSealed`, which adds deletions and fails in every case without the fix. The earlier test of this rule never sealed.

Index: the operator's commands | during a copy, an old record from a peer could replace a newer write
