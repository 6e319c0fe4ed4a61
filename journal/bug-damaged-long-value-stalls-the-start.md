# A damaged long value keeps a starting store silent

**This bug is open.**

**Who found it, and how it showed.** An independent model testing repairs spoiled one sector of a value of 1 MB, in a store that had a compaction due. After its start the store answered nothing for 25 to over 60 s, against 1 s with values of 1 KB.
Status advised starting the process, which was running. No answer was wrong. Release 1.2.0 does the same.

**Cause.** After a wrong checksum, Pebble looks for a single flipped bit, to name it in the error. It tries each bit of the block's first 40 KiB, and sums the whole block each time. That is over 300 GB for a block of 1 MB. A store serves nothing until its database is open.

**What was tried.** Nothing yet. Pebble's source has no option to turn the search off.

**Test.** `TestADamagedBlockIsSummedOnlyOnce` is expected to fail. It shows the search, and not the delay.
