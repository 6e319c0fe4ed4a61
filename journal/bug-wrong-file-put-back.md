# Another store's file, put back by hand, was believed

**Fixed for the ids in format 6. Open for ids written before the raise, and for a table of just the right size.**

**How it showed.** An independent review of [two-damaged-copies](bug-two-damaged-copies.md) found it by reading. The runbook has the operator put back a good copy of a damaged file, and every store has files of the same names.
In a test, a store with its neighbour's file of ids served, and said that a settled id was absent. A retry would have paid twice. Another's index did the same, and so did a store's own file from before a crash took it back.
A damaged store also told its peer that it had lost no id, where it had.

**Cause.** A checksum covered a file's name and the block's place, but nothing that the database knew of that very file.

**Fix** *(format 6)*. Each generation of ids draws a random salt of 32 bits, which enters the checksums of its blocks. The manifest of the ids keeps it, in the same batch as the store's position.
A run of the index and the list of the newest hashes have the salt of their last block. A wrong file now fails its checksums, which a start reads. Wrong records are damage, a wrong index is made again, and a wrong list says nothing.
An older copy of the right file is shorter than the manifest says, and was always noticed.

**Tests.** `TestAnotherStoresFileOfIDsIsDamage` and `TestAFileOfTheSameNameIsNotTakenForTheArchivesOwn` fail without the salt. The first also puts the right file back, and the store serves again.
`TestRunsOverGenerationsOfManySaltsOpenAgain` shows that a healthy start keeps its index. The other tests of package `ids` now mix generations with and without a salt.

**Cost.** Up to six bytes a generation in the manifest. One wrong file in 2³² has the same salt.

**What is open.** Each has an expected failure.

| case | why | test |
|---|---|---|
| A file of ids that was begun before `holdout finish-upgrade`, until its ids have lapsed | Release 1.0.0 must be able to read it, so its checksums cannot change. A stamp in each block's spare bytes might do without the format. It was not built | `TestAnotherStoresIDsFromBeforeTheRaiseAreNotBelieved` |
| One of Pebble's tables, replaced by another of exactly its size. The store then serves the other's records | Pebble's MANIFEST knows a table by its number and size. The store would need a record of its own for each table, kept in step with flushes, compactions and checkpoints. It was not built | `TestAnotherStoresTableOfTheSameSizeIsNotBelieved` |

Neither comes of a crash, or of a whole disk that is old. Somebody has to put a single wrong file in a store's folder.

**The attempt to break it.** An independent review looked for a healthy store that calls its ids damaged, and found none.

- **Run:** the tests of package `ids` under `-short` with a salt in every generation, crashes included, and the store's tests of its past and of going back.
  Also 12 archives with the raise between two appends, each taken six times through a checkpoint's links, other writes on both sides of it, and a new start, half the time with the index deleted. Each read and patrolled clean, and each checkpoint kept its runs and its list of hashes.
- **Only read:** a salvage, a patch, a rebuild, a move and a restore carry records, which get the salt of the generation that takes them. A salt that no manifest has goes with its file, as a stray.
  A folder names format 6 before its store can draw a salt, and the format never falls. So release 1.0.0 refuses the folder before it meets a salted file.
