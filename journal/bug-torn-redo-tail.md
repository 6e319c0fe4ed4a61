# A torn tail of the redo log cost the whole segment

**How it showed.** The last site lost power and its log's disk while one store was writing to its redo log, and one block of that write never reached the disk.
`holdout recover` failed once with "its redo log is damaged". Run again, it gave up 20 transfers that both stores had synced well before the torn write.
The same bug made `TestStoresThatLosePowerAtAnyMomentComeToOneState` fail now and then, because its power cuts keep half of what was not synced.

**The cause** had two parts.

1. At a start, the store checked only the head of each run. A run with a whole head and a hole in its entries was offered to the recovery, which planned to go there.
2. When the replay met the hole, the store stopped offering the whole segment, which is up to 64 MiB or a minute of writes.

**The fix.** Each part has its own, and each has a test that fails without it.

| change | what it gains alone | test |
|---|---|---|
| A start verifies the entries of every run beyond the last flush, and offers them only up to the first bad one | the first `holdout recover` succeeds after a power cut | `TestATornTailOfTheRedoLogCostsOnlyItself` |
| A replay that meets damage ends the segment at the last entry that it replayed | damage anywhere, such as a bit that flips later, costs nothing before it. The command has to be run a second time | `TestDamageThatAReplayFindsCostsNothingBeforeIt` |
| Runs beyond the flush must begin exactly at the flushed position | a tail that an earlier recovery gave up is not offered again when the segment that replaced it is missing. This was found by reading | `TestATailThatWasGivenUpIsNotOfferedAgain` |

**Options that we did not take.** Verifying the whole redo log at a start would read up to 1 GiB that was synced long ago, and the second change already limits what damage there can cost.
Verifying only the last run is not enough, because one sync covers several runs and a disk may keep any of their blocks.

**The cost.** A start after a crash reads the redo log since the last flush once, which is at most 30 s of the store's writes. We did not measure it. The files are unchanged, so no format is needed.

**The test that failed now and then,** unchanged, with 8 to 24 copies at once on three cores:

| | runs that finished | failed with "its redo log is damaged" | failed otherwise |
|---|---|---|---|
| before | 423 | 3 | 0 |
| after | 1,575 | 0 | 0 |

At the old rate, about 11 of the 1,575 would have failed. With 24 copies at once, some runs on both sides (25 after the fix) passed the 40 s that we gave each, because the copies queue for blocks of ports. With 10 or fewer, none did.

Index: the operator's commands | one torn write to a redo log made a recovery give up the whole segment
