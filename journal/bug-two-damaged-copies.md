# Two damaged copies do not mend each other

**This bug is open.**

**How it shows.** The last two copies of some partitions each have a bad block, in different places, before either has been rebuilt. Both stores refuse, and so all writes are refused. Nothing is deleted, and no answer is wrong. A good copy of either file, a third site or a backup ends it.

**The cause.** A store that finds damage leaves service whole, and supplies nothing.

**What a fix needs.** None has been built. A damaged store would read each partition through, and offer those that are sound. A rebuild would count its own sound partitions, and fetch them from the database that it sets aside. That mends tables only: a block of settled ids has records of many partitions, so those would need to be merged from both copies.

**The test.** `TestTwoCopiesThatAreDamagedInDifferentPlacesMakeAWhole`, which is expected to fail.
