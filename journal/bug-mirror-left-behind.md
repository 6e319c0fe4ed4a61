# The log gave up a second copy for no need

**How it showed.** In the case `mirror-left-behind`, one of two copies was down while the log turned over. The other then lost its disk, and the first was too old to be used.

**The cause.** The log kept nothing for a silent store whose partitions a neighbour served.

**The fix.** It keeps what any store of its site needs, for as long as it has room. It still never refuses writes for a second copy.

**The tests.** `TestASiteWithTwoCopiesOutlivesAStore`.

**The cost.** The log grows while such a store is down, and `HoldoutLogFilling` says so.

## The attempt to break it

An independent review read the rule and its changed test, and found no hole.

Index: the last copy | the log gave up a second copy for no need
