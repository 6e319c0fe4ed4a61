# A last copy with every partition sound stayed out of service

**Who found it.** An independent model that damaged the files of a last site's store.

**How it showed.** One bit flipped in a part of a file of accounts that merges had replaced. Every balance read right, and a scrub passed. A minute later the checksum scan took the store out of service. It read itself through, logged 256 sound partitions of 256, and stayed out for good.

**Cause.** There were two. The scan read whole files, of which up to half is dead space. And a store refused to rebuild from its own files exactly when all partitions were sound, as "a copy for no known gain". The gain is the only way back into service.

**Fix.** The scan and the check at a start read [only pages that some run takes](../internal/store/accountfiles/state.go), so the commonest case costs nothing. For any other damage that spares the records, the store [copies itself](../internal/store/repair/fallback.go): an index of Pebble's, a filter, or records that have lapsed. Such a copy fetches what a move still owes it without the rate for moves, since the cluster may be waiting.

**What failed.** At first we only removed the refusal. Six existing cases then left the store out of service for good. A store reads on through the open file of one that has been deleted or replaced, so all its partitions seemed sound. It set its database aside, which closed that file and took the checkpoint out of use. The copy now begins only after every checkpoint has been tried.

**Cost.** A store that copies itself serves nothing meanwhile, and needs room for a second database. It has first read its data once for each checkpoint, and once for the salvage. We did not measure a large store.

**Tests.** `TestOnlyABadPageThatSomeRunTakesIsDamage` and `TestTheOnlyCopyIsMadeAgainFromItselfIfEveryPartitionIsSound` fail without the fix. `TestTheOnlyCopyServesWheneverItCanReadEveryPartition` flips bits in each file of data. `TestABadPageCostsOnlyThePartitionsInIt` had demanded that a dead page counts as damage, and now demands that it does not.

Index: the last copy | a bad bit in dead space stopped the last site for good, although it could read every partition
