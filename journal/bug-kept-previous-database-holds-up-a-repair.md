# A previous database that had to be kept held up a repair for ever

**Found by** an independent model reading [the fix for remnants](bug-absent-twin-returns-after-rebuild-after.md). We then reproduced it with real stores in virtual time.

**How it showed.** A suspect store never gave the digest that ends its ruling, though every partition was in service. The finding would have stayed `repairing`.

**Cause.** Two sound rules met. A store stays suspect while it has a previous database, and it keeps that database for good if neither a store nor its log remembers its term.

**Fix.** A store against which a ruling has been decided moves such a database to `lost-TIME-previous`, once all its partitions are on the disks of stores that have come as far. Only the proof of one history is missing then. With that proof the store would delete the database, and with the opposite proof it would move it there too.

| option | verdict |
|---|---|
| Clear the store although it has the database | Not built. A later recovery could serve the wrong copy |
| Delete the database | Not built. It may have writes that nobody else has |
| Report only the partitions that the database holds | Not built. Its checkpoints may have others, and the wait would remain for those that it holds |

**Cost.** The database keeps its room until an operator deletes it, even if a store with the proof returns later. The repair still waits while the database may have the last copy of a partition. That wait ends when another holder returns.

**Tests.** `TestAPreviousDatabaseOfUnknownHistoryDoesNotHoldUpARepairForEver` fails without the fix. `TestALoserKeepsAPreviousDatabaseThatMayHaveTheLastCopyOfAPartition` has the boundary.

Index: the operator's commands | a previous database of unknown history kept its store suspect for ever
