# Intact stores that share no position cannot be recovered from

[A later check](limits-checked.md) says which part of this is a limit of the fault model, and which is still a bug.

**Open** for stores whose past is damaged or removed: see [what is open](#what-is-open). Full and slow disks at the last voter no longer cause it.

**How it showed.** An independent review of [torn-recovery](bug-torn-recovery.md) listed the cases in which `holdout recover` refuses stores that each have all their files. The last site's log is lost, its stores crashed some writes apart, and one of them cannot go back to where another stands, because it lacks its *past*: its checkpoints and redo log.
No answer is wrong, and nothing is changed or deleted. But the way on is another site or a backup, which lose more than the stores have.

**Nothing can be done afterwards.** Once the stores are in that state, their disks do not determine any state that the log had: a write whose id belongs to the store that is behind has left only its other half. Going on regardless was built, as `--accept-torn`, and left the total of all accounts wrong.
So stores whose `data/past` was removed by hand are refused, and always will be. The state has to be avoided.

| the store | why it had no past | now |
|---|---|---|
| is on a file system without hard links | it made no checkpoint, and logged a warning | **fixed.** It [refuses to start](../internal/store/storedir/links.go) |
| had a disk too full for writes for 15 s | it gave its past up, so that deletions would free room | **fixed:** see below |
| is more than 1 GiB of redo log ahead of a neighbour | the room for that is bounded | **fixed** at the last voter, whose [writes now wait](bug-slow-stores-lose-more.md) for a store that lags by 3 s |
| was rebuilt, or repaired by the scrub, just before | it never had that partition as of the earlier position | open for the few seconds until its neighbours have logged as far |
| has a damaged checkpoint or redo log | that was the only copy of those records as of the common position | open, but [damage now costs nothing before it](bug-torn-redo-tail.md) |

## A full disk

A store is *cramped*, and writes to it are refused, while its disk still has a reserve of up to 2 GiB, and up to 1 GiB more for compactions. It gave up its past with all of that free. So a cluster that had merely filled up could not be recovered.

The past now [lives in that reserve](../internal/store/checkpoint/reserve.go). It stays small as long as it moves on, and a cramped store makes a checkpoint at every flush. The parts of the change:

- The past goes only if the reserve itself has been nearly used up for 15 s, or if the oldest checkpoint has been stuck for 90 s and dropping the past would let the store take writes again.
- The compaction that frees deleted data pauses while the past takes more room than is left, because checkpoints keep every table that it replaces.
- A disk that is short of room used to put off every flush, which froze the checkpoints. It now flushes until it has six runs, half of what starts a compaction.
- A store that has given up its past begins a new one as soon as it has room for that, even if it is still cramped.

We did not measure the parts one by one. The last three come from reasoning about large stores, and no test shows any of them alone.

**The cost.** Beside a neighbour that is down, deletions can take 90 s to make room, where they took 15.

## Options that we did not take

Commit cd3299e has both, with tests.

| option | why not |
|---|---|
| Without hard links, copy the database for each checkpoint | It writes up to twice as much, and needs room for two more copies of the data. Every file system that is fit for a database has hard links, so a refusal at the first start is simpler and safer |
| A cramped store gives up its past, and instead flushes only what its neighbours have logged | It adds a protocol between stores, and a store stops following its log while a neighbour is slow. It still has to give up beside a neighbour that is down, which is the case that the reserve leaves open too |

## A full disk beside a neighbour that is down

A neighbour that is down stands at one position for good. The site's only whole state is the one there, so this store has to keep its records as of that position. If clients then delete them, a full disk cannot both keep those bytes and free them.
We had guessed that a few deletions would leave the past alone. In a test, deleting 1% of the keys made the compaction rewrite every table, so that the checkpoint held a whole second copy.

Release 1.2.0 chose the room. That bought writes for half a site with the cluster's only whole state. From format 8 on, the log tells its stores whether fewer than three sites vote, and they then choose the past.

| option | verdict |
|---|---|
| Count a stuck past as free room, and give it up only when writes have really used that room | Not built. It would pass the small test. In a large store the compaction makes the past grow until it has to go anyway. |
| Keep only the old values of the records that have changed | Not built. It would free most of the room, but it is a second kind of checkpoint, and it too grows without bound. |
| Keep the past while fewer than three sites vote, and hold the compaction for as long as the past takes more than is free | Chosen. |

**The cost.** With fewer than three voters, deletions free no room in such a store until its neighbour is back. If it has the only copy of a partition, writes are refused until then, or until its disk is grown.

## A reserve that something else has taken

The past still went 15 s after the reserve had been nearly used up, with hundreds of megabytes free, and did not begin again until the reserve was back. We had reasoned that a store with no room cannot flush, and so could never advance its past.
That holds only for a disk that is really full, and even that one need not give up a position which a neighbour may need. While fewer than three sites vote, the rules are now these:

- The past goes only if the disk is full, or if it has been stuck for 90 s and takes the last of the reserve.
- Even then it stays until neighbours with all the other partitions have flushed as far as this store. Of two full stores, the one that is behind therefore gives way first.
- It begins again as soon as there is room for a checkpoint.

**The cost.** Beside a neighbour that is down, such a store can fill its disk and stop following its log, until the neighbour is back or room is made.
`TestAStoreWhoseReserveWasTakenCanBeRecovered` was the expected failure. It and `TestAStoreThatLongLacksItsReserveBeginsItsPastAgainOnceFewSitesVote` fail without these rules, and `TestDeletionsMakeRoomAtTheLastSiteWithoutTheReserve` shows that deletions still free the disk.

## No room for a checkpoint

A store with 1 to 5 MiB free had given up its past, could not begin another, and went on flushing. Beside a neighbour that was down, it soon stood at a position which that neighbour would never reach.
We had kept this because "it must still flush deletions, or its disk would stay full for good". That was a wrong guess. In a test with 3 MiB free and 80% of the keys deleted, the store never got its room back, with or without this fix. So those flushes bought nothing.

While fewer than three sites vote, such a store now [writes only what its neighbours have flushed](../internal/store/checkpoint/reserve.go), and keeps the rest in its buffer. It cannot go back to them, but they can go back to it. This is the option that lost above. It needs no new message, since the stores already ask each other where their checkpoints lead.

**The cost.** Beside a neighbour that is down or has no checkpoint either, the store fills its buffer and then stops following its log, until that neighbour is back or 5 MiB are free. Two stores that both gave up their checkpoints while three or more sites voted each stay at their last flush, and those may differ.

`TestAStoreWithNoRoomForACheckpointCanBeRecovered` was the expected failure. `TestAStoreWithNoRoomForACheckpointStillFlushesWhatItsNeighbourHas` shows that it goes on beside a neighbour that runs.

## What is open

| the store | why we give up |
|---|---|
| has lost `data/past` in the crash that took the log, as when it is removed by hand | It had every reason to think that it could go back. We looked at the postings as a second record of the lost writes. They cover no keys, and their blocks may lie at the store that is behind |
| is over 1 GiB of redo log ahead of a neighbour that lags, at a site that is not the last voter | Any bound can be passed. We did not raise it to the free space, because a store reads its whole redo log when it starts |
| has a damaged checkpoint, or has only just been rebuilt | It has no copy of the earlier state |

Once the past is gone, no recovery is possible. Let one write set `a` and `b`, which are on two stores. The first store has applied it, and has forgotten the old `a`. The second has never seen the new `b`. Clusters that differ in just those two values leave the same two disks, so neither the state before the write nor the one after it can be computed from them.

**Tests.** `TestAStoreThatHasLostItsPastCanBeRecovered` is the expected failure. `TestAStoreThatNeededTheRoomOfItsPastCanBeRecovered` was the first expected failure, and now passes. `TestAStoreRefusesAFileSystemWithoutHardLinks` covers hard links.
`TestNearlyFullStoresThatCrashApartComeToOneState` and `TestDeletionsMakeRoomWhileThePastIsKept` fail without the reserve. `TestDeletionsMakeRoomBesideANeighbourThatIsDown` and `TestDeletionsMakeRoomAtTheLastSiteOnceTheNeighbourIsBack` show that the past does not keep a disk full for good.

Index: the operator's commands | intact stores that shared no position could not be recovered from. **Open** where a store has lost its checkpoints, or never had one
