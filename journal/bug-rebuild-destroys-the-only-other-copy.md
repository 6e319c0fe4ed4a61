# A rebuild deleted the only copy of 128 partitions

**Who found it.** An independent model that tested stores with real processes.

**How it showed.** The layout took half of a store's partitions away while it was down. It returned, set its database aside as `previous`, and rebuilt the other half. Meanwhile the last other store with the first half lost its disk. The store then entered service and deleted `previous`, although that and another site's log had everything.

**The cause.** The rebuild asked for sources of all its old partitions when it began, and not again when it deleted them. A review found the same mistake in other places: each deletion in a store had its own test, which was an offer, a bare index or nothing.

**The fix.** There is now [one rule](../internal/store/storedir/deletion.go). Data may go only if each of its partitions is on the disk of a successor, and `History.Compare` shows that the successor has passed through the data's position.
A database may not know the earlier terms, so a third store may be the witness that joins the two positions. The one function that deletes a database takes that proof.

| place | before | now |
|---|---|---|
| `previous`, when the store enters service | its index had been reached | the rule. The store asks every 2 s, also after a restart |
| `previous`, [for room](bug-difference-deletes-the-old-copy.md) | an offer | the rule, when the room is really needed |
| the lesser of [two databases](bug-set-aside-deletes-the-newer-era.md), or an unfinished one | the lower index | the rule, or else it becomes `lost-TIME` |
| a partition that the layout has taken away | a peer had it on its disk, at no lower index | the rule |
| a partition that the scrub has outvoted | an offer | the rule. The scrub has just read the successor through |

Keeping `previous` is not enough, because a store in service offered only its current database. It now also offers the partitions of `previous` that nobody else has, once it has read them through.
An offer has one position, so it names the older one, and only to a store whose log reaches back that far. That needs no format. A second offer in a new field would have needed one, and would not have helped during an upgrade.

**The tests** are `TestAPreviousDatabaseSuppliesThePartitionsThatNoOtherStoreHas` and `TestNoPartitionIsDroppedForACopyOfAnotherHistory`, which fail without the fix, and `TestOnlyASuccessorOfTheSameHistoryIsProof` for the rule.

**What failed.** A whole copy began its lineage anew, and we took it to be rare that every source would be such a copy. An independent model that tested the fix replaced the peers' stores after an election, while a site was away. That site then kept `previous` for ever, and on a disk over half full it never voted again.
Every copy now takes over a peer's lineage. `TestACopyCanProveTheHistoryFromBeforeItWasMade` fails without that.

**The cost.** `previous` takes its room for longer while another store is down. It stays [until format 8 is active](bug-previous-database-is-forgotten.md) if no store remembers its term, as when release 1.2.0 has rebuilt all of them since, or if the term has changed and the cluster is at format 6, in which peers send no lineage. The store logs that it keeps it. Payments do no more work.

**What we left, and why it is sound.**

- Drafts, staging databases and checkpoints are deleted without the rule. Each is made from a database that stays.
- A successor's files are not read back first. A copy was checked as it arrived, and inherited files are verified before the store serves.
- `ProveHistory` now calls `History.Compare` too. We tried the same for the check of a chunk's position, and `TestAStoreKnowsTheTermsThatItHasCrossed` failed. That check knows exactly where each term ended, and so is stricter than `Compare` about the positions of format 5, which have no mark. It stays as it was.
- A store that began its own rebuild after the position of another's `previous` is not offered that one. Nothing is deleted then.

Index: availability | a store deleted an old database that had the only copy of some partitions
