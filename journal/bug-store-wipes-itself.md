# A store deleted the last copy

**How it showed.** In the case `store-wipes-itself`, a store started without an empty marker file of Pebble's, opened as new, and deleted every table and file of ids. One bit in the MANIFEST did the same to the later tables.

**The cause.** Pebble takes a bad record for the end of its MANIFEST, and deletes what it does not know. That is right after a crash, and nothing told a crash from damage.

**The fix.** Missing markers are made again. Each flush leaves a receipt, `data/flushed`, before the log hears of it. A start first opens the database read-only, and one that falls short of its receipt stays untouched, unless the log reaches back to where it stands. Without a receipt, as after release 1.0.0, a MANIFEST that does not end well counts the same.

The other places that remove data were read too. A database of another history than the log's is now kept as `lost-*`, where it was deleted after the rebuild. A forced recovery no longer deletes the previous database. That one is cleared away only when its successor has come as far, and of two the further is kept. A damaged store that no peer can supply is made again from its log, if that was never trimmed.

**The tests.** `TestNoDamageToAFileOfTheLastCopyCostsAnother` removes, cuts and flips each kind of file. Also `TestWhatTheLogCanBringBackIsMadeAgain` and `TestADatabaseOfAnotherHistoryIsKeptForGood`.

**The cost.** Two more syncs for each flush, off the path of writes, and a second reading of the MANIFEST at a start. Release 1.0.0 ignores the receipt. Damage to a table, a file of ids or the MANIFEST still takes the whole store out of service, until a peer, the log or a good copy of that file mends it.

## The attempt to break it

An independent review cut the power before every sync, rename and removal of three starts and nine flushes: about 700 disks. Each opened with all that the log had heard of, or had never been made. `TestNoPowerCutLeavesADatabaseShortOfItsReceipt` keeps that.

It found one way to lose writes. A damaged store was made again from its log though that had gone back to an old disk. It then served the old state, and the evidence of the later writes was gone. The receipt now names a position. The store reports it, as a sound one would, and is made again only once the log has answered with it. `TestADamagedStoreIsNotMadeAgainFromALogThatHasGoneBack` shows it. The same holds before it goes back to an outdated peer: `TestADamagedStoreGoesBackToAnOutdatedPeerOnlyIfItsLogHasTheRest`. A database of release 1.0.0 that is damaged before it has a receipt cannot be checked so.

A damaged database whose receipt a forced recovery has given up is now kept as `lost-*`, as a sound one is.

A second review read these changes beside the real log's feed, and found no hole. A log that has later entries names the position only each time it sends again, so the store may need several attempts.

Index: the last copy | a store deleted the last copy for want of an empty file
