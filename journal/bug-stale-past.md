# After a roll-back, a recovery went back to the day of the roll-back

**How it showed.** An independent review rolled a loaded cluster forward and back, and ran it on 1.0.0. The last site then crashed with its stores 131 writes apart, and lost its log.
The new release was installed to recover. `holdout recover` went back to the moment of the roll-back, and gave up all 1,190 writes since, though it said so. After a month on 1.0.0 it would have given up the month.

**Cause.** Release 1.0.0 leaves [a store's past](bug-torn-recovery.md) as it finds it, and the new release took that up again. It was the only position that the stores had in common.
Such a past also knows nothing of a repair or a forced recovery under 1.0.0, so it could bring back what those had taken out. That was read, and not run.

**Fix.** Each flush ends where a run of the redo log does. A store that opens at any other position, in a term that began before format 6, drops its past, and makes a checkpoint of what it has.
The command then refuses such stores, as [the guide](../docs/maintenance.md#the-last-log-is-lost) says of those that crashed on 1.0.0.

**Test.** `TestAPastThatTheFirstReleaseLeftBehindIsDropped`. With the rule forced on in the other tests of `rewind_test.go`, no crash or power cut cost a store its past. The review's case was then refused, with real processes.

**Cost.** Until the first election in format 6, a redo log whose end is damaged, or was left out for want of room, costs the older checkpoints too.

## The attempt to break it

The first fix went by the active format. So a store that had missed the raise on 1.0.0, and was then started with a cluster file of format 6, kept its stale past.
An independent review showed that in `TestAPastThatTheFirstReleaseLeftBehindIsDroppedAfterTheRaise`, where a recovery went back to index 4 though both stores had flushed 19.
The rule now goes by the data: it holds unless the last flush has a mark, which 1.0.0 never writes. That change was not run with the binary of 1.0.0, and has had no second reader.

Index: the operator's commands | after a roll-back, a recovery went back to the day of the roll-back
