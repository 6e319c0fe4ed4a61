# Intact stores that share no position cannot be recovered from

**Open.**

**How it showed.** An independent review of [torn-recovery](bug-torn-recovery.md) listed the cases in which `holdout recover` refuses stores that each have all their files. The last site's log is lost, its stores crashed some writes apart, and one of them cannot go back to where another stands:

| the store | why it has no past there |
|---|---|
| is on a file system without hard links | a checkpoint would be a copy of all its data, every few seconds. It logs a warning each time that it tries |
| had a disk too full for writes for 15 s | it gave its past up, so that deletions free room |
| is more than 1 GiB of redo log ahead of a neighbour | the room for that is bounded |
| was rebuilt, or repaired by the scrub, just before | it never had that partition as of the earlier position |
| has a damaged checkpoint or redo log | |

No answer is wrong, and nothing is changed or deleted. But the way on is another site or a backup, which lose more than the stores have.

**Why it is open.** Once the stores are in that state, their disks do not determine any state that the log had: a write whose id belongs to the store that is behind has left only its other half. Going on regardless was built, as `--accept-torn`, and left the total of all accounts wrong.
So the state has to be avoided, and for the first three cases each way of doing that stops a healthy store for a neighbour's sake, or lets its disk fill. None of those was built.

**Test.** `TestStoresThatCrashApartWithNoPastCanBeRecovered`, an expected failure, has the first case. `TestACrampedStoreGivesUpItsPastOnlyWhileItsLogFeedsIt`, `TestTheRedoLogOfOldCheckpointsIsBounded` and `TestADamagedPastIsNeverUsed` show how three others come about.
