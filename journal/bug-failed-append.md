# A failed write ruined an intact store

**How it showed.** A disk was full for one write, of the ids of an arriving partition. With room again the store started as damaged. And in a narrow race, a store whose write had failed gave up its database for a rebuild.

**The cause.** The writer went on after the failed commit, and sealed the torn block. The mark that stops reads after a failure was also the mark of damage.

**The fix.** After one commit has failed, all do. A process that has failed repairs nothing.

**The tests.** `TestAFailedAppendDuringAMoveDamagesNothing`, `TestNoCommitFollowsOneThatFailed`, `TestAFailedDiskBeginsNoRebuild`.

**The cost.** None.

## The attempt to break it

An independent review read the paths of a failed commit, and found no hole.

Index: the last copy | a failed write ruined an intact store
