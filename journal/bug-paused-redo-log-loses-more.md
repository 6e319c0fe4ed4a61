# A paused redo log made a recovery lose more

**Who found it.** An independent model that compared the manual and the journal with the promises.

**How it showed.** Stores that crashed with their log used to go back by 2 to 3 s. When the redo log was [paused to save writes](store-write-path.md#the-redo-log), the manual's bound became 30 s. That matters only if no other site has those writes, which takes the loss of three or more logs within seconds.

**Cause.** Stores wrote no redo log while three or more sites voted, so crashed stores had only what they had flushed.

**Fix.** The pause is gone, and with it the flushes at shared positions and [the log's watch for lagging stores](bug-stalled-store-without-redo-log.md). A damaged store can now also reconstruct itself however many sites vote.
No format is needed. A log no longer sends the flag that paused a store, and a store ignores it, so upgrading either ends the pause. A store that starts with a gap in its redo log, as release 1.2.0 leaves one, makes a checkpoint after a second.

**Cost.** With three or more voters a store writes 2.2 times as much, or 240 more bytes for each write of a client. That is what it always wrote at the last two sites.
These runs alternated, with five sites and the load on three cores of a shared machine, which were nearly saturated. We did not measure the peak again.

    STORES=1 bench/measure --pipeline --accounts 100000 --writes 10000 --reads 2000 --duration 15s

| run by run | before | after |
|---|---|---|
| MB/s that the five stores write | 10; 11; 11 | 24; 23; 22 |
| cores that they use | 0.4; 0.5; 0.5 | 0.5; 0.5; 0.5 |
| write p99 at nyc, in ms | 285; 136; 110 | 196; 200; 182 |

**Tests.** `TestStoresThatCrashWithTheirLogLoseAtMostThreeSeconds` was an expected failure. `TestASiteKeepsAllThatItsStoresHadLoggedHoweverManySitesVote`, `TestAStoresRedoLogGoesBackToAStalledNeighbourWhileThreeSitesVote` and `TestAStoreThatStartsWithAGapInItsRedoLogMakesACheckpointSoon` replace the tests of the pause.
These tests now wait for a store's first flush, which the end of the pause used to cause. That showed [another bug](bug-unflushed-store-counts-as-empty.md).

Index: availability | a paused redo log made a recovery lose 30 s instead of 3; the pause is gone, and what that costs
