# A catch-up deleted an old database that there was room for

**Who found it.** An independent model that tested copies with real processes.

**How it showed.** A store whose disk was 40% full deleted `previous` to catch up by 2%. The last voter was then lost, and `holdout recover` had nothing to go on from.

**The cause.** A store kept `previous` only if twice its size was free. A catch-up by difference shares nearly all its files with it.

**The fix.** The store no longer estimates. It keeps `previous` until the copy really lacks room. It then deletes the checkpoints of that database, and after those the database, if [each partition has a successor](bug-rebuild-destroys-the-only-other-copy.md).
During a catch-up it does so only if the files that the two do not share would let the copy go on.

We first meant to count only what the successor needs. But the size of a difference is not known until it has been copied, and any estimate deletes at the start of the copy, when the old database is worth most.

For room, a sound store that is out of service counts as a successor if it is strictly further on. Two stores cannot both be further on, so they never delete on each other's word.

**The tests** are `TestACatchUpByDifferenceKeepsThePreviousDatabase` and `TestAWholeCopyTakesTheRoomOfThePreviousDatabaseOnlyWhenItMustAndMay`. Both fail without the fix.

**The cost.** A whole copy on a tight disk now fills it as far as the reserve, and pauses there while the store asks its peers.

Index: availability | a catch-up deleted an old database that there was room for
