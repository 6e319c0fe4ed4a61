# Two damaged copies did not mend each other

A copy with a bad block in its own state supplied nothing, which [a spare has mended](bug-bad-block-in-own-state.md).
[A later check](limits-checked.md) says which part of this is a limit of the fault model, and which is still a bug.

**How it showed.** The last two copies of some partitions each had a bad block, in different places, before either had been rebuilt. Both stores refused, and so all writes were refused. Nothing was deleted, and no answer was wrong.

**The cause.** A store that found damage left service whole, and supplied nothing.

**The first fix: whole partitions.** A damaged store that nobody can supply reads each partition through, and offers those that are sound, as of its last flush. Its rebuild counts its own sound partitions, and fetches them from the database that it sets aside, which it then keeps however little room there is. Any database that was set aside is read through before it is offered.
The tests are `TestTwoCopiesThatAreDamagedInDifferentPlacesMakeAWhole`, `TestADamagedCopyThatItsRebuildNeedsIsKeptWhateverTheRoom` and `TestDamagedCopiesThatWereSetAsideMakeAWhole`.

That was not enough. In the tests a bad block of a table cost 3 of the 256 partitions, but a block of settled ids cost about 43, so two of those nearly always had some in common.

**The second fix: [patches](../internal/store/transfer/patch.go)** *(format 6)*. A partition that nobody offers is put together from the damaged copies.

- Records come in the order of their keys. Each copy goes on from where another met damage, so every stretch is read from some copy.
- Of the settled ids, a copy sends those that it can read, and the 40-bit fingerprints of the rest, which its index has. The partition is finished only if no fingerprint is lost in all. Two ids with one fingerprint can cause a refusal, and never a loss.
- The newest ids, up to a million, had an index only in memory, so a restart forgot what a bad block held. Their hashes now also go to the file `ids-tail.hashes`. Release 1.0.0 deletes that file, as it must.
- The copies may stand at different positions. The new database follows the log from the lowest, and the log wins, as in any copy. So it takes a store whose log reaches back that far, and the other then copies from it.
- A dry run comes first. If it fails, nothing is moved, and status names the partition.

A database that does not open, as when a file is missing or cut short, is now [opened for reading](../internal/store/db/salvage.go) and supplies what is intact, in either format. For that each flush repeats the store's holdings, which only the oldest table had.

The tests are `TestTwoCopiesThatAreDamagedInTheSamePartitionMakeAWhole`, which was the expected failure, `TestCopiesThatAreDamagedInOnePartitionArePatchedTogether`, `TestWhatMayBeLostInBothCopiesIsNotPatchedOver` and `TestLossesHaveEveryKeyThatCannotBeRead`.
Without the comparison of fingerprints, the case of an id that is lost in both fails.
With real processes, five pairs of harmed files at a last site were mended with no operator: `TestTheLastSitesTwoDamagedCopiesMakeAWhole`, with `-every-file`.

**The cost.** The damaged database is read twice before the copy ends, and a patched partition twice more. The disk needs room for a second database. Each batch of settled ids takes one more write, of 8 bytes an id, one more sync, which no client waits for, and about 1 KiB more in Pebble's memory. We did not measure that.

**What failed.** At first `ids-tail.hashes` was not synced. After a power cut it then lacked just the blocks that it was needed for.

**The third fix: [reconstruction from a checkpoint](../internal/store/checkpoint/reconstruct.go).** With real processes, one of a last site's two copies lost its newest table, which held no client's data, and the other had a wrong bit. Neither served, because the first no longer knew its position.
Yet its own folder had everything: a checkpoint has a MANIFEST of its own and its own links to the tables, and the redo log has all that followed.

A damaged store that no peer can supply now opens its newest checkpoint beside the database, verifies every table and file of ids, and replays the redo log up to its receipt. Only then does the result take the place of the damaged database, and the store is where a crash would have left it.
That needs no second copy and no format, and since [every store keeps a redo log](bug-one-store-has-no-redo-log.md), it works at a site of any shape.

| choice | why |
|---|---|
| It replays the redo log, and not the site's log | The site's log may have been trimmed past the checkpoint, or be lost |
| Peers are asked first | A copy from a peer also replaces the older files of a disk that has begun to fail |
| It runs in the background | It reads the whole database, and a peer may come back meanwhile |
| The checkpoints and the redo log move to the new database | A forced recovery may be about to need them |

Commit cd3299e has another approach, for ids alone: a copy that cannot tell its losses may stand in for another by counting fingerprints. We left it out. It does nothing for a missing table, it mends one rare pair of faults, and a mistake in it would pay twice.

The tests are `TestTheOnlyCopyIsReconstructedFromItsCheckpoint`, `TestNothingIsReconstructedFromAPastThatIsDamagedToo` and `TestAReconstructionSurvivesAPowerCutAtEveryStep`.
The store's other tests put the reconstruction off. They damage a file by replacing it, which leaves the checkpoint's link intact, so they would no longer reach the repairs that they are about.
A bad block in a shared file costs one reading of the database in vain for each checkpoint. We did not measure a large store.

**What failed.** Closing a database writes no receipt. The first version therefore took each finished reconstruction for an incomplete one, and began again for ever.

**A new checkpoint could take in the damage.** A test with real processes deleted a file of ids under a running store, which read on through its open file. The next checkpoint linked what the folder listed and was labelled whole, and the older checkpoint, with the last link to those ids, was dropped.
Our tests had harmed only stopped stores. A replaced table and an emptied MANIFEST did the same, while a missing table did not, because Pebble fails to link it.

A checkpoint now [passes the checks of a start](../internal/store/checkpoint/verify.go) before it gets its label. It is opened for reading, and must be at the position of the flush. Each table that the previous checkpoint does not share is compared with the MANIFEST and the list of tables, and the last block of each file of ids is read.
If that fails, the older checkpoint stays, and the store at once verifies those of its own files that this does not share, so that it is mended before the redo log grows long. Only that second look can take the store out of service, because a mistake in the first would strike all sites together.

We considered two other designs and built neither. Checking only that the names exist misses a replaced file, and reading every file whole would read the database twice a minute. We did not measure the check on a large store.
A file that is replaced by a copy of itself with a bad block still passes, like any bad block. `TestAFileThatIsLostWhileTheStoreRunsDoesNotCostTheIntactCheckpoint` has seven cases, of which six failed before, and `TestACheckpointThatFindsAFileMissingHasTheStoreMendedAtOnce` covers the second look.

**The fourth fix: [leaving out later tables](../internal/store/db/older.go).** One copy usually stops first, and the other goes on. A bad block in one of the other's new, small tables spans many keys, and so is likely to overlap the first one's.
But the receiver has the log from the lower position on, and needs nothing that was written later. Each batch writes the applied state, so Pebble's sequence numbers show which tables hold only later writes. A copy that meets damage during a patch now merges the other tables itself. That needs no format.

`TestAPatchDoesWithoutADamagedTableWhoseWritesTheLogHas` fails without this. `TestAWalkWithoutLaterTablesIsExactForEveryKeyThatTheLogLeavesAlone` compares the walk with the log through flushes and compactions. Only a patch that has met damage does the extra reading. We have not tried it with real processes.

We had hoped that this would mend the first case below, and it does not. The state comes before the records in its batch, so only the *next* surviving state shows where that batch ended. The first flush after the position therefore cannot be left out.
Cutting just before the earlier state's number lost keys in the second test. And a compaction into the last level sets that number to zero. It would take a stored record of where each flush ends, and even that would not help with two bad blocks that are both older than the lower position.

**The fifth fix: [an outdated copy completes a damaged one](bug-old-bad-block-stops-a-catch-up.md)** *(format 8)*. It counts fingerprints after all, because there one bad block is enough to stop the cluster, and the outdated copy has passed all its checksums.

**Open: where they still refuse,** if the checkpoints of both are damaged too, although everything may be intact in one or the other, because nothing shows that it is.
`TestCopiesThatHaveEverythingBetweenThemButCannotShowIt` is the expected failure, with a case of each.

- The ranges of keys of two bad blocks overlap or touch, and neither table can be left out. A block of a small table can span many partitions, and nobody knows which keys it had.
- Both have lost ids, and one does not know which: its index is damaged too, or so is `ids-tail.hashes`, or it crashed within a flush of writing a new index, or the damage is from before the upgrade and among the newest ids. That it can read an id with each fingerprint that the other has lost would be no proof: that may be another id, or an earlier use of the same.
- One has lost its newest table, or its whole MANIFEST. Its position and the extent of its ids are then unknown, so it supplies nothing. A bad record in the MANIFEST is nearly as bad: it then stands at an earlier index, which the log may not reach, and whose tables may be gone. A fix would have to make a MANIFEST from the tables, and tell the live ones from those that a compaction had replaced.

**Why we give up.** In general no fix is possible. Take two bad blocks whose ranges overlap, and two clusters that differ only in one account within that overlap. All that can still be read is the same in both, and in one of them the account is lost. A store that served in the first would serve in the second.
The same holds for an id if neither copy knows its losses. Some narrower cases could be mended: a bad block in the very first later flush, a copy that alone does not know its losses, and a lost MANIFEST. Each takes damage to both copies and both their checkpoints, and a mechanism of its own.

## The attempt to break it

An independent review of the first fix damaged a database about 900 times, in one or two of its files: flipped bits, zeroed sectors, cut ends and misplaced blocks. 400 did not open. The rest supplied 107,000 partitions, each exactly as the undamaged database did, and none that it had not offered. That no other position or history can be supplied was read, and not run. The three tests fail without the fix.

**It found one way to lose everything,** which the fix had made. Damage outside the records leaves every partition sound, so two damaged stores could each offer all that the other needed. If both were short of room and began their copies at once, both deleted their databases. We saw that with the two held at a barrier. A damaged database is now kept, whatever the room, if its copy counts on a store that is out of service. Such a copy may then wait for room. `TestADamagedCopyIsNotDeletedOnTheOfferOfAnother` shows it, and `TestADamagedCopyMakesRoomForOneFromAStoreInService` the usual case.

**A further reader found its sibling.** A sound but outdated store on a tight disk deleted its database on the offer of a damaged one, which might never open again. An offer now shows that it is of a damaged database, by giving no size, which needs no format.
On such an offer no database is deleted; if a store has two, the lesser becomes `lost-TIME`. On that of a sound store that is only out of service, an outdated one still makes room, so that intact disks need no operator.
`TestAnOutdatedCopyMakesRoomOnlyForOneThatIsSound` has both cases, and fails without the fix. `TestOfTwoDatabasesNeitherIsDeletedOnADoubtfulOffer` has the rest.

**An independent review attacked the patches, and found one wrong answer.** A database that did not open was read with Pebble's check of the tables' sizes turned off. If a table's file held another table, as after the wrong file was put back, its checksums held, and what it read for a peer was stale or incomplete: in 112 of 1,500 random cases.
Such a table now counts as missing. `TestADamagedDatabaseReadsExactlyOrNotAtAll` harms up to three files of a database whose tables hide each other's records, and compares what can still be read with the log. It fails without the fix, and passed with `-wrecks 3000`.

That review also harmed both of two copies at random, 400 times: at equal and different positions, compacted or not, with ids that lapse and are used again. In all but 2 of the 185 that began a copy, the receiver, its source or both lost power three times on the way; in those two, less often.
204 pairs came back with every key and id exact. 196 refused, and none of those had begun a copy. We did not count how many of those still had all the data.
In 60 more pairs, records and ids had to be patched. In 45 of those the power failed up to five times between two pieces of a patch, with writes and deletions meanwhile. All 60 came back exact. Neither of these two programs was kept.

`ids-tail.hashes` held with the power cut before each write, with block numbers used again, and with no room for it at a start. That 1.0.0 removes it before it uses a number again, and that a checkpoint's link to it can do no harm, was read and not run.

It also found that [checksums did not name the store](bug-wrong-file-put-back.md).
A second reader compared the check of the tables' sizes with Pebble's source. Its complaint lists every table of the wrong size, not only the first, and a name that matches by mistake only refuses more. A table of the right size is still believed.

A later review attacked the rule that a damaged database makes no room on the offer of a store that is out of service. Two such stores, both short of room, began their copies, and then lost power together three times at random moments, with new damage after the first two.
In 10 of 10 runs both ended with all the data. That was before the patches, and it missed the sibling above.

Index: the last copy | two damaged copies did not mend each other, and an outdated one was deleted for a damaged one. **Open** where they cannot show that nothing is lost
