# Another store's file, put back by hand, was believed

**Fixed.** Release 1.1.0 protected the ids of format 6. [Tables, the MANIFEST and older ids](#tables-the-manifest-and-older-ids) came later.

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

**The attempt to break it.** An independent review looked for a healthy store that calls its ids damaged, and found none.

- **Run:** the tests of package `ids` under `-short` with a salt in every generation, crashes included, and the store's tests of its past and of going back.
  Also 12 archives with the raise between two appends, each taken six times through a checkpoint's links, other writes on both sides of it, and a new start, half the time with the index deleted. Each read and patrolled clean, and each checkpoint kept its runs and its list of hashes.
- **Only read:** a salvage, a patch, a rebuild, a move and a restore carry records, which get the salt of the generation that takes them. A salt that no manifest has goes with its file, as a stray.
  A folder names format 6 before its store can draw a salt, and the format never falls. So release 1.0.0 refuses the folder before it meets a salted file.

## Tables, the MANIFEST and older ids

**How it showed.** Both remaining cases were reproduced on real processes. With its neighbour's file of ids from format 5, a store paid retried transfers twice.
With its neighbour's table of the same size, acknowledged keys vanished. We had thought equal sizes unlikely, but two quiet stores had such a pair within 25 flushes.

### Tables

| design | reads at a start | tables of earlier releases | weakness |
|---|---|---|---|
| A list of checksums of whole files. It was built, as `store/sums` in commit cd3299e | both ends of every file, and all of any file whose time has changed | listed at the first start, which reads all the data | A store that was copied without its files' times reads everything before it starts. Two more syncs for each table |
| The database's name and the file's number in each table's properties. It was not built | none | unprotected until they are rewritten, which at the last level may be never | Pebble does not tell a collector the file's number. A database that has gone back to a checkpoint uses the same name and numbers again. While a rollback is possible, a table without a name must be accepted |
| Comparing each table's first and last key with the MANIFEST, and keeping nothing | a few blocks of a table | protected at once | Two copies of the same partitions have the same keys, and the last level has no sequence numbers |
| **A random nonce in each table's properties, and a list of fingerprints of the tables' ends** | the list | listed at the first start, by their ends | one more file |

The last was chosen. Its fingerprint is the size and a hash of 16 KiB at each end. The nonce lies in the last bytes, so the fingerprint names the very file, without reading it through and without its time.
It is compared whenever the table is opened. A table that is copied from another site is listed by being written, so nothing ties its bytes to one database.

The third design serves as well, for the eight newest tables and for any that is not yet listed. That is what notices another store's MANIFEST.

The list's name begins with `ids-`, an idea taken from the first design. Release 1.1.0 therefore removes it, so a rollback leaves no outdated list, and checkpoints link it. No format is needed.
A table with a bad block at one end must still open, so that a peer can have its other blocks. It does if its other end matches and it fails its own checksums.

**What failed.** The first version read a new table's ends back from the disk. `TestAStoreWhoseReadsHangSaysThatItIsNotServing` showed that flushes then hang with the disk's reads. The ends are now kept as they are written.

**Cost.** Each flush or compaction writes the list, at about 35 bytes a table, with one more sync. Opening a table reads 32 KiB more. A start reads eight tables' ends, however many there are, and the first start after an upgrade reads the ends of all.
A database of 5,158 tables was opened after its files had been dropped from the page cache. That is about as many as 500 GB would have, but these had 64 KiB each.
Three starts took 95 to 115 ms with the list, and 101 to 106 ms before the change. The first start, which lists every table, took 1.4 s against 0.2 s.

### Older ids

Release 1.1.0 reads a salt in any format, and upgrades now pass through it. So every new generation has a salt, also in format 5.
Generations without one are appended again and deleted, by the code that already frees the disk of dropped partitions. That goes at 16 MiB/s in the background, and waits if the disk lacks room.

### Tests

The two expected failures are now ordinary tests: `TestAnotherStoresTableOfTheSameSizeIsNotBelieved` and `TestAnotherStoresIDsFromBeforeTheRaiseAreNotBelieved`.
`internal/store/db/foreign_test.go` also tries another store's MANIFEST and list, a damaged list, and a damaged table that must still open.

### What cannot be told

None of these comes of a crash, or of a whole disk that is old. Somebody has to put a single wrong file into a store's directory.

- A file that was exchanged before this release first saw it: a table of the same size, first key and last key, or a file of ids from format 5 that has not been rewritten yet. The directory may then be, byte for byte, that of another healthy store. The same holds for a table if the list is removed or exchanged along with it.
- Two tables that earlier releases wrote, with the same size and the same 16 KiB at each end. They have no nonce.
- A table that is overwritten in place while the store has it open. The patrol notices it on its next round.

No check at a start can close the first two. The earlier release wrote nothing that ties a file to its store, so the directory is one that a healthy store could have written, and to refuse it is to refuse that store's upgrade.
Only another copy can tell. The scrub does, and a catch-up [now compares old ids](bug-site-votes-before-its-old-ids-are-compared.md). Making every upgraded store wait for a comparison would keep the only copy from ever starting.

Index: the last copy | another store's table or file of ids was believed
