# Intact stores that shared no position could not be recovered from

**How it showed.** An independent review of [torn-recovery](bug-torn-recovery.md) listed the cases in which `holdout recover` refuses stores that each have all their files. The last site's log is lost, its stores crashed some writes apart, and one of them cannot go back to where another stands.
No answer is wrong, and nothing is changed or deleted. But the way on is another site or a backup, which lose more than the stores have.

Once the stores are in that state, their disks do not determine any state that the log had: a write whose id belongs to the store that is behind has left only its other half. Going on regardless was built, as `--accept-torn`, and left the total of all accounts wrong. So the state has to be avoided.

| the store | the cause | now |
|---|---|---|
| is on a file system without hard links | it made no checkpoint | **fixed.** A checkpoint is [a copy](../internal/store/linkless.go), made once the redo log is as large as the data. Open files hold a flush's content still meanwhile, as links would |
| had a disk too full for writes for 15 s | it gave its past up, so that deletions free room | **fixed while its neighbours run.** It [keeps in step](../internal/store/lockstep.go): it writes its redo log early, and gives Pebble only what they have logged. After a crash all go forward to the latest flush, so none has to go back |
| was over 1 GiB of redo log ahead of a neighbour | the neighbour caught up, dropped its old checkpoints for a new common index, and crashed before this store had heard of that index. The bounds then took it here | **fixed.** A store pledges an index before anybody may count on it, and no bound takes what is pledged |
| was rebuilt, or repaired by the scrub, just before | it never had that partition as of the earlier position | no fix exists |
| has a damaged checkpoint or redo log | | no fix exists |

None of this waits for format 6, but for the case of a neighbour that restarts, below.

**Tests.** `TestStoresThatCrashApartWithNoPastCanBeRecovered` was the expected failure, and `TestAStoreWithoutHardLinksGoesBackFromACopy` compares every record. `TestCrampedStoresThatLosePowerApartComeToOneState` and `TestACrampedStoreStaysWhereItsNeighbourCanJoinIt` have the second row.
`TestNoBoundTakesWhatWasPledged` and `TestNoCheckpointGoesForAnIndexThatANeighbourHasNotPledged` have the two halves of the third, which was found by reading, and never seen whole.
With real processes, twice, both stores of a last site were cramped, and were killed 8 s apart while each deletion took four keys, and the log was removed. The recovery gave up four writes, and every deletion was whole or absent.

**The cost.** Without hard links a store writes up to twice as much, and needs room for two more copies of its data, and for more while a neighbour is down. With less it keeps in step.
A store that keeps in step stops following its log if its window fills, for up to 15 s when a neighbour stops. An orderly stop then flushes less, and the log feeds it the rest again.
Checkpoints stay for 2.5 s longer. Each restart while a neighbour is down can keep four more. An offer between stores has two more fields. None of these was measured.

**What failed.** At first a store that kept in step dropped its redo log at the next start, as if [release 1.0.0 had left it](bug-stale-past.md): none of it was older than the flush.

## What is open, and why

**A full disk beside a neighbour that is down.** The neighbour's disk stands at index X for good, so the site's only whole state is that at X, and this store would have to keep its records as of X. Clients then delete them, to make room. The disk cannot both keep those bytes and free them.
Full disks must allow deletions, so after 15 s the store goes on, and logs a warning. What it gives up is a state that lacks every write since X. The same goes for a neighbour that is over 15 s behind, or has no byte free.
`TestACrampedStoreThatHasGoneOnWithoutItsNeighbourCanBeRecovered` is the expected failure.

**A neighbour that restarts before format 6.** It drops the end of its redo log when it is fed again, since that may be of another history. A store that keeps in step is then ahead of it until it has caught up, for some seconds.
The fix below goes by marks, which entries lack until a leader has been elected in format 6. `TestARestartKeepsWhatACrampedNeighbourCountsOnBeforeTheRaise` is the expected failure. A comparison of every effect might close it; that was not built.

**Just rebuilt.** A partition arrives as of its source's index S, and was on no disk of this site at any earlier one. A neighbour that crashed before it had logged S has no later one. So the site's disks never had a whole state.
To hold the copy back until the neighbours have logged S changes nothing: a crash at that moment then finds the partition missing. The rebuild is in effect finished only then, two or three seconds later, and until then the source has the data.

**A damaged past.** The block that is lost was the only copy of those records as of the common index. A second copy of the past would only move the question to two bad blocks. `TestADamagedPastIsNeverUsed` shows that it is refused.

## The attempt to break it

An independent review closed the case of a neighbour that restarts *(format 6)*. A store now [keeps the end of its redo log](../internal/store/redo.go) for as long as that is whole, and has the very positions that it is fed, marks included. It writes only what follows.
`TestARestartKeepsWhatACrampedNeighbourCountsOn` fails without that. `TestTheEndOfARedoLogIsKeptOnlyAsFarAsItIsRight` has a fork and a torn run.
A start after a crash reads and syncs that end once more. If the history forks within a run, the next start loses that run, so older checkpoints lead only up to it.

It read the lockstep for a deadlock, and found none: of two full windows, one's oldest layer always ends within what the other has logged. The window's bound on memory still holds. A neighbour on 1.0.0 tells of no redo log, and so costs the 15 s once. None of that was run.
The two new fields of an offer go only to an asker that has said it reads them, or in format 6.

A second review read that fix, and found no way for it to keep a torn run, a gap or another history. It did find an older hole beside it, in format 6.
An end that is given up stays in its file, and only the next segment shows where it was cut. With no room for that, a restart brought it back, and the store offered entries of the old history beyond its own flush in the new one.
A second forced recovery could then have replayed both; that was not staged. A start now drops a past that has another entry at the index of the flush, at the cost of reading one run. `TestAnEndThatWasGivenUpDoesNotComeBackOverAGap` fails without that.
