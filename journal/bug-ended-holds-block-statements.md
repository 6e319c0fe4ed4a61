# HOLDS always failed on an account that had had many holds

**Who found it.** An independent model testing the system's limits.

**How it showed.** One account had had 4 million holds, all captured but one. On the idle cluster its HOLDS got `UNAVAILABLE` after 10 s, 50 times of 50. Beside eight such clients, another host's small statement took 5 to 7 s.

**Cause.** Each ended hold leaves a tombstone in the index by payer, and one move of a Pebble iterator passes any number of those. It could not be cancelled, and ran on the three workers of all short statements.

**Fix.**

- `lsm.ScanStep` passes at most 8,192 keys, live or not. Both indexes are read through it.
- A read of holds is charged for all that it passes. After two steps' worth it leaves the short workers, and begins anew among the long ones.
- A write-back counts its deletions by payer and by deadline, and a reader reports a long run that it meets. A goroutine then covers each gap of 256 tombstones or more with a range deletion, over which Pebble jumps.

In two runs of that case on three cores, a lone HOLDS now took 17 and 80 ms, and the statements at most 0.3 s.

## What we tried first

| attempt | result |
|---|---|
| Compact the run's span (558c2c34) | **HOLDS still took 9 s,** 20 s after the last capture. The compaction waited behind those that the load had left, and is paced like them. It also forced a flush |
| Bound the steps with `ScanInternal`, which shows tombstones (the same commit) | It cannot read a view's own state, so each step was made twice. From Pebble's source, it also passes the keys under a range deletion one by one, unseen |
| Pebble's own compaction of dense tombstones | Not tried again. It applies to all tables, and `lsm.Options` says why it is off |

Pebble has no call that ends a move after so many keys. `ScanStep` counts in `SkipPoint`, and lowers the move's limit in place. That is not promised, so a test checks it. Only the bound depends on it, and no answer does.

**Tests.** `TestAReaderOfHoldsCanBeStoppedAmongTombstones`, `TestALongRunOfTombstonesIsCoveredAndItsLiveEntriesAreNot`, `TestDeletionsAreCountedByPayerAndByDeadline` and `TestAReadThatProvesLongLeavesTheWorkersOfShortOnes`.

**Cost.** Covering takes up to half a core while it runs, and holds back commits for a few milliseconds at a time. A store flushes every 5 s while its write-backs have long runs.
Until the last of millions of captures have been written back and covered, that payer's HOLDS can still take seconds. So can the first after a restart that came before the covering. We have timed neither. The format is unchanged.

Index: availability | HOLDS passed millions of tombstones in one step, on the workers of short statements
