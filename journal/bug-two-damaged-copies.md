# Two damaged copies did not mend each other

**Part of this bug is open:** a partition that is damaged in both copies.

**How it showed.** The last two copies of some partitions each had a bad block, in different places, before either had been rebuilt. Both stores refused, and so all writes were refused. Nothing was deleted, and no answer was wrong.

**The cause.** A store that found damage left service whole, and supplied nothing.

**The fix.** A damaged store that nobody can supply reads each partition through, and offers those that are sound, as of its last flush. Its rebuild counts its own sound partitions, and fetches them from the database that it sets aside, which it then keeps however little room there is. Any database that was set aside is read through before it is offered. No format changes.

**The tests.** `TestTwoCopiesThatAreDamagedInDifferentPlacesMakeAWhole`, `TestADamagedCopyThatItsRebuildNeedsIsKeptWhateverTheRoom`, `TestDamagedCopiesThatWereSetAsideMakeAWhole`.

**The cost.** The damaged database is read twice before the copy ends, and the disk needs room for a second one.

**What is open.** The unit is a partition. In the tests a bad block of a table cost 3 of the 256, but a block of settled ids cost about 43, so two of those nearly always have some in common. Both stores then still refuse, until one gets a good copy of its file. `TestTwoCopiesThatAreDamagedInTheSamePartitionMakeAWhole` is expected to fail. To merge the readable ids of both is not enough: an id that is in both bad blocks would be forgotten, and could pay twice. The hashes in the index could prove that none is, but the stores' protocol cannot carry them, and that was not built.

A database that does not open at all, as when a table is missing, supplies nothing either.

## The attempt to break it

An independent review damaged a database about 900 times, in one or two of its files: flipped bits, zeroed sectors, cut ends and misplaced blocks. 400 did not open. The rest supplied 107,000 partitions, each exactly as the undamaged database did, and none that it had not offered. That no other position or history can be supplied was read, and not run. The three tests fail without the fix.

**It found one way to lose everything,** which the fix had made. Damage outside the records leaves every partition sound, so two damaged stores could each offer all that the other needed. If both were short of room and began their copies at once, both deleted their databases. We saw that with the two held at a barrier. A damaged database is now kept, whatever the room, if its copy counts on a store that is out of service. Such a copy may then wait for room. `TestADamagedCopyIsNotDeletedOnTheOfferOfAnother` shows it, and `TestADamagedCopyMakesRoomForOneFromAStoreInService` the usual case.
A further reader read that rule, and found no hole in it. One case is left, by reading: a sound but outdated store on a tight disk still deletes its database on a damaged store's offer.
