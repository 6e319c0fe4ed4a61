# A move filled the receiver's disk

**Who found it.** An independent model that tested stores on small disks. A review then named the other writes that asked for no room, and `store add` and `site add` showed the same fault.

**How it showed.** An operator drained seven stores into one that had room for four. The receiver exited when its disk was full, and again at each start. It had the site's only copy of most partitions by then, so most keys could not be read.

**The cause.** The planner checked the room only for the hot spare. The receiver held back only Pebble's records, and only once its writer had found the disk full, which it checked four times a second. A flush then failed.

**The fix** has two parts. The planner [checks the room](../internal/cluster/planner/room.go) for every partition that it gives. The receiver must also keep its headroom, or the move would end with refused writes. A site that has nothing yet goes by the size of the other sites' partitions.

And a store measures its disk [in one place](../internal/storage/datadir/room.go), and has [two limits](../internal/store/db/freespace.go). A write that adds data leaves the disk's reserve to the log. One that will give space back may use the reserve.

| write | without room | test |
|---|---|---|
| a move, of any cause | waits, and status says so | `TestEveryMoveWaitsForRoom` |
| each chunk of a copy, also of ids and postings | waits, while the store follows its log. It keeps a ballast meanwhile | `TestACopyLeavesTheReserveOfTheDiskToTheLog` |
| the start of a rebuild | waits, where the store used to exit | `TestARebuildWaitsForTheRoomToBegin` |
| compacting ids, and merging their index | waits | `TestACompactionWaitsForRoom`, `TestAMergeWaitsForRoom` |
| the replaced tables that a backup pins | the backup fails, once they take more than is free | `TestABackupLetsGoOfTheTablesThatAFullDiskNeeds` |
| a restore | fails, and says why | `TestARestoreThatRunsOutOfRoomFails` |

Each test fails without its fix.

**Two worse faults turned up on the way.** A database whose disk is full closes without saving, because the log has its writes. But a restore has no log, so one that ended on a full disk reported success without its last records.
Likewise a forced recovery's alignment was not saved on such a disk: `TestAnAlignmentIsSavedOnANearlyFullDisk`.

**What failed.** The planner first let a move go right up to the receiver's headroom, by its reported size. With real processes the store survived, but writes were refused: the report lacks the partitions that have not been flushed. It now counts those and leaves a margin: `TestAMoveStopsWellBeforeWritesWould`.

**The cost.** A move or a rebuild that would only have fitted by using the reserve now waits for an operator. A copy makes two calls of `statfs` for each chunk of 256 KiB. Payments do no more work.

**What we left.**

- We considered reserving bytes for each write in advance. Other programs and stores may share the disk, so such a ledger would be wrong as soon as it was made. Each step is small beside the reserve, and asks the disk itself.
- A drain that cannot fit waits, and is not refused. The operator may be about to add a store, and the room can change during the move anyway.
- `IsLowOnSpace` counts only the tables, while the report counts the archives too. That is sound: the first is about the room for Pebble's compactions, which never rewrite an archive.
- The scrub's scratch files asked for no room, and could take that of a flush. That is now fixed: a digest ends before a write that finds less than half of the store's headroom free. Clients' writes are refused long before, so a cluster that has merely filled up is still scrubbed, which we had feared it would not be. `TestADigestLeavesTheLastRoomToTheLog` fails without the check.

Index: availability | `store drain`, `store add` and `site add` filled a disk, and its store could not start again
