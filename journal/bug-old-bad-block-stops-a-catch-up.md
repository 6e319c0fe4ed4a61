# A bad block in the last site's old ids stopped the cluster when an intact site returned

**Found by** an independent model testing the core, on real processes.

## How it showed

One of two sites was away until the log had been trimmed past it. A block of old ids at the other had rotted unnoticed. When the first site returned with those ids intact, neither store ever served again. Nothing was deleted, and no answer was wrong.

## The cause

A damaged store offers only the partitions that it can read to the end, although a catch-up needs only what follows its own position. The damaged store in turn needs a source that is up to date.
[The comparison of old ids](bug-site-votes-before-its-old-ids-are-compared.md) made this certain, because it reads every old block. Release 1.2.0 met only a bad block in a file that also had newer ids, or one that its checksum scan had found.

## The fix

From format 8 on, what a store inherits counts as one of the copies in [a patch](bug-two-damaged-copies.md). The source leaves out the files that have only older records. For a bad block in any other file of ids, it must be shown that the block had no later id.

| proof | outcome |
|---|---|
| The blocks after it have old ids | Wrong. A copy and a compaction both append old ids after new ones |
| The receiver has an id with each lost fingerprint | Wrong. Among 25 billion ids, 2% share their 40 bits with another, and a block can have a single id |
| [Both ends count](../internal/store/transfer/inheritedids.go) the old ids with each lost fingerprint | Chosen, and the only one built. A collision cannot pass, since the source counts the id that it can still read |

**What failed.** With only that, our test passed and the original script did not. Our test had damaged a stopped store. In the script the catch-up begins at the source's applied position and then finds the damage, and a damaged store offered only its last flush, which is earlier.
It now offers its applied position to a copy that is under way, since nobody gives up data on such an offer. If it has restarted meanwhile, the receiver goes back to its previous database, and begins again at the source's flush. A dry run comes first in each case.

## Cost and limits

The source reads its whole database first, so the cluster is without a copy for that long, and then reads the damaged partitions several times more. Their old ids are not compared. With 90,000 long ids the script was healthy again 17 s after the site had returned.
The stores still refuse if the bad block may have had a later write. That is so for a block of a table, and for a file of ids that the source must read, if the block had an id that has lapsed or is from the receiver's last second.
After a restart of the source, the receiver's log must still reach back to the source's flush. These cases are part of [the open bug](bug-two-damaged-copies.md) about copies that cannot show that nothing is lost.

## Tests

`TestAStoreCatchesUpFromASourceThatHasLostOnlyIDsWhichItHasItself` and both cases of `TestACatchUpOutlivesDamageAtASourceThatHadNotFlushedAsFar` each fail without their part of the fix.
`TestAStoreDoesNotCatchUpFromASourceThatHasLostALaterID` and `TestAnOldIDDoesNotStandInForALostOneWithItsFingerprint` show that nothing is patched over.

Index: the last copy | a bad block in the last site's old ids stopped the cluster when a site returned that had them
