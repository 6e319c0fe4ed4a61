# A paused redo log makes a recovery lose more

**Open.** No fix has been tried.

**Who found it.** An independent model that compared the manual and the journal with the promises.

**How it shows.** Stores that crashed with their log used to go back by 2 to 3 s. When the redo log was [paused to save writes](store-write-path.md#the-redo-log), the manual's bound became 30 s. It matters only if no other site has those writes, which takes the loss of three or more logs within seconds.

**Cause.** `pauseOrResumeRedoLog` in `store/db` writes no redo log while three or more sites vote, so crashed stores have only what they flushed.

**What a fix would take.** Never pausing would restore the old bound, and about double what a store writes.

**Test.** `TestStoresThatCrashWithTheirLogLoseAtMostThreeSeconds` is expected to fail. The same crash with two voters stays within the bound.
