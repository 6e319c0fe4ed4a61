# A damaged long value kept a starting store silent

**Who found it, and how it showed.** An independent model testing repairs spoiled one sector of a value of 1 MB, in a store that had a compaction due. After its start the store answered nothing for 25 to over 60 s, against 1 s with values of 1 KB.
Status advised starting the process, which was running. No answer was wrong. Release 1.2.0 does the same.

**Cause.** After a wrong checksum, Pebble looks for a single flipped bit, to name it in the error. It tries each bit of the block's first 40 KiB, and sums the whole block each time. That is over 300 GB for a block of 1 MB. A store serves nothing until its database is open.

**Fix.** Pebble has no option to turn the search off, and starting without compactions would only have moved the stall to the next read. So the store checks each block of 32 KiB or more as it is read from the file, and fails that read itself. Pebble never sees a long block that is bad.
This relies on Pebble reading a local table one block at a time. Its source reads several at once only to copy a table from external storage, which a store never has.

**Cost.** A long block that is read from the disk is summed twice. At the speed of the search above, that is about 0.1 ms for each MB. Accounts and holds are in short blocks.

**Tests.** `TestADamagedBlockIsSummedOnlyOnce` was an expected failure, and now covers Pebble's own reads too. `TestSoundLongBlocksAreRead` would notice a change in how Pebble reads or sums.

Index: replies | Pebble searched a damaged block for a flipped bit, for a minute
