# A store that was receiving partitions did not mend a lost file

**Who found it.** An independent model that removed files of a last site's store during a move.

**How it showed.** After `store copies 2` or a drain, the receiving store lost its MANIFEST. Its checkpoint and redo log were intact, yet it logged that no intact checkpoint led up to its last flush, and the cluster stayed down. The move could not be taken back, since that is a write.

**Cause.** A reconstruction wanted every partition that the layout assigns. No checkpoint has one that is still to come.
By reading, the same model found a second gap. A source deleted a partition once the receiver had flushed it, but what a peer sends is in no redo log. Until the receiver's next checkpoint, one lost file would have lost that partition.

**Fix.** One rule covers both: a partition that is in no checkpoint of a store is still at another.

- A [reconstruction](../internal/store/repair/reconstruction.go) takes any checkpoint, and fetches the rest again. If the damaged database can be read, and holds a partition that the checkpoint lacks, a peer must first offer that. Otherwise the salvage of that database is the better way.
- A store [vouches for a partition](../internal/store/checkpoint/set.go) to one that may delete its own copy only once a checkpoint has it. That also covers the scrub's repairs, and the deletion of `previous` after a rebuild.

A store with no room for a checkpoint vouches for what it has flushed, as before. Otherwise a move away from a full disk could never end.

**Cost.** A source keeps a partition, and a rebuilt store its previous database, for about 5 s longer. No format changes, since only the answer to an existing question does.

**Tests.** `TestTheOnlyCopyIsReconstructedWhileItReceivesPartitions`, with four kinds of file, and `TestASourceKeepsAPartitionUntilTheReceiverCanLoseAFile`. Both fail without the fix.

Index: the last copy | a store that lost a file during a move was not mended from its checkpoint, and a source let go too soon
