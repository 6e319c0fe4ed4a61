# A store kept a database of a lost history, and deleted its sound one

**Who found it.** A model that reviewed the code for kinds of bugs. An independent model then showed it with real processes.

**How it showed.** A store had just begun a rebuild when a forced recovery gave up its last writes. Its `previous` stayed, because the new history had not reached its index. At its next catch-up the store kept that one, and deleted its sound database. The other site was then destroyed, and no copy of the ledger was left.

**The cause.** The two receipts were compared by their indexes alone, and one that could not be read counted as index 0. Had the new history passed the old index first, `previous` would have been deleted instead, with writes that only an operator may give up.

**The fix.** Setting a database aside deletes nothing. It ranks the two with `History.Compare`, and the lesser goes only by [the one rule](bug-rebuild-destroys-the-only-other-copy.md).
A `previous` that a recovery has not kept, or that the store's own history contradicts, becomes `lost-TIME-previous`. The position and the partitions are [read from the database itself](../internal/store/db/contents.go).
If it is too damaged for that, it is taken to have all partitions as of its receipt. If the receipt is unreadable too, it is left to an operator.

**The tests** are `TestAPreviousDatabaseThatARecoveryGaveUpIsLeftToAnOperator` and `TestADatabaseOfUnknownPositionIsNotDeleted`. Both fail without the fix.

**The cost.** In these cases an operator has a folder to delete, and a copy may wait for its room until then.

Index: availability | a store kept a database of a lost history, and deleted its sound one
