# Intact stores that share no position cannot be recovered from

**Open,** in fewer cases than at first.

**How it showed.** An independent review of [torn-recovery](bug-torn-recovery.md) listed the cases in which `holdout recover` refuses stores that each have all their files. The last site's log is lost, its stores crashed some writes apart, and one of them cannot go back to where another stands, because it lacks its *past*: its checkpoints and redo log.
No answer is wrong, and nothing is changed or deleted. But the way on is another site or a backup, which lose more than the stores have.

**Nothing can be done afterwards.** Once the stores are in that state, their disks do not determine any state that the log had: a write whose id belongs to the store that is behind has left only its other half. Going on regardless was built, as `--accept-torn`, and left the total of all accounts wrong.
So stores whose `data/past` was removed by hand are refused, and always will be. The state has to be avoided.

| the store | why it had no past | now |
|---|---|---|
| is on a file system without hard links | it made no checkpoint, and logged a warning | **fixed.** It [refuses to start](../internal/store/storedir/links.go) |
| had a disk too full for writes for 15 s | it gave its past up, so that deletions would free room | **fixed,** unless the room is really needed: see below |
| is more than 1 GiB of redo log ahead of a neighbour | the room for that is bounded | open |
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

## What is open

A neighbour that is down stands at one position for good, so the site's only whole state is the one there, and this store would have to keep its records as of that position. If clients then delete or overwrite them, a full disk cannot both keep those bytes and free them.
Full disks must allow deletions, so the store goes on and logs a warning.

We had guessed that a few deletions would leave the past alone. In a test, deleting 1% of the keys made the compaction rewrite every table, so that the checkpoint held a whole second copy, and had to go.

**Tests.** `TestAStoreThatNeededTheRoomOfItsPastCanBeRecovered` is the expected failure. It replaces one that used a disk without hard links, which `TestAStoreRefusesAFileSystemWithoutHardLinks` now covers.
`TestCrampedStoresThatCrashApartComeToOneState` and `TestDeletionsMakeRoomWhileThePastIsKept` fail under the old rule. `TestDeletionsMakeRoomBesideANeighbourThatIsDown` shows that the reserve does not keep a disk full.
