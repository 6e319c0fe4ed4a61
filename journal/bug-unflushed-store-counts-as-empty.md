# A store that had not flushed yet counted as empty

**Who found it.** The model that [ended the pause of the redo log](bug-paused-redo-log-loses-more.md), whose tests had to wait for a first flush.

**How it showed.** A new cluster's only site crashed 3 s after its first writes, and lost its log. `holdout recover` said that there was nothing to recover from, although the stores' redo logs had those writes.

**Cause.** A store told a recovery that it was empty if its database was. A new database first flushes within 5 s. It has a checkpoint and a redo log from its start, but the store looked at those only after that test.

**Fix.** A store is empty only if its redo log leads to no write either. It costs nothing.

**Wrong guess.** We expected the replay from an empty checkpoint to need changes too. It needed none.

**Test.** `TestStoresThatCrashBeforeTheirFirstFlushAreRecoveredFromTheirRedoLogs`. On the real programs, six such stores now give back all of 50 accounts.

Index: availability | a recovery overlooked the redo log of a store that crashed before its first flush
