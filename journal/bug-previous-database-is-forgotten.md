# A previous database stayed for ever, or was not offered to a rebuild

**Who found them.** The model that wrote [the rule for deleting a database](bug-rebuild-destroys-the-only-other-copy.md) noted both as left over.

## No store remembered its term

**How it showed.** Every other store had been rebuilt by release 1.2.0, which copies no lineage. None could prove that `previous` was of its history, so that kept its room for good.

**Fix.** A log keeps its terms when it trims their entries. From format 8 on, a store reports the position of `previous`, and its log repeats that if it has passed through it. The rule for deletion takes this as one more witness.
Sending the whole lineage would have made each message to a store longer. Deleting after some time would have been a guess.

**Cost.** One position in each report and its answer, while a store has `previous`. If the log does not know the term either, nothing proves that another copy has those writes. The store then keeps the database, and logs why.

**Tests.** `TestThePreviousDatabaseIsDeletedIfOnlyTheLogRemembersItsTerm` and `TestTheLogVouchesOnlyForAPreviousDatabaseOfItsOwnHistory`.

## A rebuild had begun past it

**How it showed.** A rebuild lost its only source, and waited for good, although a store in service had the partitions in `previous`, and the log reached back that far.

**Cause.** An offer has one position, so a store leaves out `previous` if the asker wants a later one. A rebuild begins anew when its sources are behind it, but it never saw such an offer.

**Fix.** While a partition has no source, a rebuild asks each peer that had nothing for it for an offer from any index. The existing rule does the rest. Asking all peers so would have hidden the current partitions of a source that is in use.

**Cost.** The rebuild loses its progress, as with any source that is behind.

**Test.** `TestARebuildGoesBackToAnotherStoresPreviousDatabase`.

Index: the last copy | a previous database was kept for ever, or was not offered to a rebuild that needed it
