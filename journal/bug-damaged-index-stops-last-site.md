# Damage to what can be made again stopped the last site

**How it showed.** In the case `damaged-index-stops-last-site`, one bit in the index of ids stopped all writes until the file was deleted by hand. One in Pebble's `OPTIONS` did the same.

**The cause.** Any bad checksum condemned the store.

**The fix.** The store removes the file of the index and opens its database again, which makes the index anew. `OPTIONS` is removed at every start.

**The tests.** `TestADamagedIndexIsMadeAgainWhileTheStoreRuns`, `TestNoDamageToAFileOfTheLastCopyCostsAnother`, `TestDamageIsFoundAndNeverGivesAWrongAnswer`.

**The cost.** The store serves nothing while it reads the ids again, from the damaged file on.

## The attempt to break it

An independent review read the repair and its changed test, and found no hole.

Index: the last copy | damage to what can be made again stopped the last site
