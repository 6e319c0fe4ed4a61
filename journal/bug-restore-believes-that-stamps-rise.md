# A restore to a time believed that stamps only rise

The rule has changed since: see [A time is restored only where the clocks ran through it](restore-by-time.md).

**Who found it.** An independent model testing backups.

**How it showed.** All clocks were a day ahead for 8 s. A restore to a time 40 s after their correction stopped at the jump, lacked 50 payments and exited 0. In a second run a snapshot was taken while they were a day behind. A restore to an earlier time took that snapshot, with the bad payment that it was meant to undo.

**Cause.** `resolveTime` began at the last snapshot whose stamp was not after the time, and stopped at the first entry whose stamp was. Since format 6, a stamp [can go back](bug-time-stays-ahead.md).

**Fix.** [bytime.go](../internal/storage/backuprepo/bytime.go) goes through the names of the whole archive, and reads each segment in which the stamps pass the time or fall. That gives all places where the time may be, including gaps. An entry also has the log's own time, which tells whether the clocks ran through the time or leapt over it. If they ran through it once, that is the position, and the snapshot is chosen by position. Otherwise the restore refuses, and names the candidates.

**What did not work.** Refusing whenever the stamps pass the time twice needs only names, but a jump of a day for one second would then cost a day of times. The first version allowed a leap a second of slack, and so refused the right times beside it. It also took a snapshot of a lost history that had the very index, which a storm's seed caught.

**A restart with wrong clocks.** An independent model that tested the fix restarted the whole cluster with clocks a day ahead. The log's own time then leaps too, as in an outage, so a time within the leap gave the moment of the restart. Such a time is now refused if the stamps later fall back into the leap. Right times after the correction are refused too, with both positions, until the leap's end: the archive looks the same after a real outage and a wrong setback.

**The other places of this kind.**

| place | finding |
|---|---|
| Segments of two histories whose names connect | A time between them gave the end of the lost history. It is now a gap |
| `prune` | It stops at the first snapshot or segment that is not old, so a stamp that is behind deletes nothing. One that is ahead keeps all after it until that stamp is old |
| `list`, `verify`, a restore to a cursor or to the newest moment | They order by position or by the postings' numbers |
| `export`, `audit`, `reconcile` | They use the postings' times, which never fall |
| Status | It shows the latest time that any log calls restorable, since logs report no position. By reading, a log that lost the repository while the clocks were ahead would keep that time in status, beside its own error. This was neither run nor changed |

A setback that no name shows, because it is shorter than its segment, is seen only if that segment passes the time. The manual already asks for a cursor there.

The same tester saw a restore to a posting's own millisecond leave that posting out. An entry is stamped when it ends, which can be in a later millisecond, and it may hold later writes. The answer is right, and the manual now says so.

**Tests.** Those of [bytime_test.go](../internal/storage/backuprepo/bytime_test.go).

**Cost.** A restore to a time lists all segments, as `backup list` does, and no longer only those after its snapshot. By calculation that is about 1,500 requests to S3 for 35 days. `init --restore` pays it once, since the stores are given a position.

Index: the operator's commands | a restore to a time gave another moment if the clocks had once been wrong
