# A forced recovery lost all that a slow store had not synced, if the sound copy was lost too

**Who found it.** An independent model that tested [the bound on a forced recovery's loss](bug-slow-stores-lose-more.md) on the real programs.

**How it showed.** One store's syncs hung, while another copy kept up. That copy was then destroyed, and the slow store crashed and lost its log before its sync returned. The manual promised that `holdout recover` loses at most 3 s. Status's headline had said HEALTHY, and "can lose 1" for two sites.

| layout | sync | acknowledged payments lost |
|---|---|---|
| two sites | 20 s | 18.4 and 18.5 s |
| two sites | 65 s | 61.1 s, or 8,823 payments |
| one site with two copies | 20 s | 18.4 s |
| the same | 8 s | 7.3 s |
| each of the two | 10 ms | 0.6 and 0.7 s |

With two copies at one site it can take the loss of one machine, which has the log and the sound store, and a crash of the other.

**Causes.** There were two.

1. Writes wait only for [the best voter's store](../internal/lognode/copies/logged.go) of each partition. A store whose redo log was a minute behind still counted as a whole copy.
2. One goroutine wrote the redo log and synced it. So for as long as a sync hung, the store did not even hand its entries to the kernel, and they died with the process.

We had first seen only the first cause, and had weighed only rules for the leader. None of those saves a write. The second was the one that could be mended.

## The fix

| part | what it gains by itself |
|---|---|
| The redo log [is written on while a sync is under way](../internal/store/checkpoint/redowriter.go), into further files if need be | A crash of the process loses about a second, however long the sync takes |
| A store that opens syncs the tail of its redo log | Its next flushes may rely on that tail, which a crash can now leave unsynced by a minute |
| A store that has not synced a write of 2.75 s ago, and that writes do not wait for, is *passed over* *(format 10)* | Every store that counts is within the bound. Status names the others, and leaves them out of "can lose". Whatever stops a log on purpose refuses if writes would then depend on them |

The tester's script, on the real programs, one run each:

| layout | sync | lost before | lost now |
|---|---|---|---|
| two sites | 20 s | 18.2 s | 0.8 s |
| two sites | 65 s | 61.1 s | 0.9 s |
| one site with two copies | 20 s | 18.4 s | 0.8 s |
| two sites | 10 ms | 0.6 s | 1.0 s |

With two sites, the headline is now "DEGRADED: writable, 2 of 2 sites voting, losing chi stops writes". The slowest payment beside the hung disk took 0.05 s.

`holdout recover` needed no change. It never names the bound. It gives the time from which writes are lost, and counts them by the witnesses: before the fix it said "AT LEAST 2868 WRITES WILL BE LOST", over 18.2 s, which was exact.

## What no fix can save

The kernel keeps nothing through a power cut, and it stops taking writes if the disk takes no bytes at all. A store's files wait for that after about 1 MiB.

Take a write that is acknowledged while that disk hangs. It is in the two logs, in the sound store, and in the slow store's memory. Now destroy the disks of both logs and of the sound store, and cut the slow store's power.
The one disk that is left has completed no sync since before the write, and witnesses and gateways keep no acknowledged write. So no surviving copy has it, whatever the servers do. The only way out is not to acknowledge it.
One hung disk would then stop all writes beside sound sites, to guard against the loss of three more disks. That case is [listed](../docs/guarantees.md#when-an-acknowledged-write-can-be-lost) beside the loss of the last site's disks.

## Options that lost

None of these was built.

| option | why not |
|---|---|
| Wait for the slowest voter's store | One hung disk stops all writes, beside four sound sites |
| The same, only while fewer than three sites vote | One hung disk still stops two sites, or two copies. Sites that are lost together pass it by |
| Take the slow store out of service, so that its site loses its vote | Nothing is saved. Its site's log, which is sound, would also stop counting, so the loss of the other site alone would need a forced recovery |
| Make writes wait until the store's removal is in the layout | We had thought this the right one. But the wait brings no write onto that disk, and `holdout recover` has better evidence than a mark in a layout. The leader can pass the store over just when writes would begin to wait |
| Judge a store by the log's time in its report | That time leaps after an outage, so each long failover would pass sound stores over for a moment. The leader counts writes by its own timers instead |

**Cost.** With sound disks there are as many syncs as before, and each starts a goroutine. A store that opens makes two or three more. "Can lose" is lower while a voter's store trails by 3 s, as under overload.

**Tests.** `TestAStoreThatCrashesWhileASyncHangsLacksOnlyTheLastWrites`, `TestTheRedoLogGoesOnIntoNewFilesWhileASyncHangs`, `TestATailThatACrashLeftUnsyncedIsSyncedBeforeItCounts`, `TestAStoreThatIsPassedOverIsNoSpare` and `TestStatusSaysThatWritesGoOnWithoutAStoresRedoLog`.
`TestNoStoreThatCountsLacksOverThreeSecondsOfWritesThatWentOn` replaces the test that was expected to fail. That one took a site's vote for the only way to count, and looked at one instant.

Index: the last copy | a forced recovery from a store with a hung disk lost 61 s; the redo log is now written on during a sync, and such a store no longer counts
