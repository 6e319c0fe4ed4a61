# A prune took modification times as proof that data was no snapshot's

The rules for what a prune deletes have changed since: see [Prune infers nothing](prune-infers-nothing.md).

**Who found it.** An independent model testing backups, as a gap in [two earlier fixes](bug-prune-without-a-receipt.md).

**How it showed.** A manifest of format 7 was moved aside during a prune. Its snapshot was destroyed if its backup had overlapped two others, or if the repository was a copy that got its data after its manifests.

**Cause.** Prune decided by each object's time whether a missing snapshot could need it. A slow backup's objects can be of any age, and a copy has new times.

**Fix** (`unclaimed.go`). No object's time counts. If a snapshot without a receipt could be missing, prune first looks for data that no manifest refers to. If there is any, or a running backup keeps it from telling, it deletes nothing.

No such snapshot can matter if all kept ones have receipts, and the oldest either is past `--keep` and has been read back, or referred to all the data there was when it was made. Its receipt now records the latter, so a young repository of format 8 still frees a failed backup's data at once.

**Test.** The three cases of `TestAMissingSnapshotOfFormat7IsSparedWhateverTheObjectsTimes` fail without the fix. Both runs with real processes now restore. `TestAFailedBackupsDataGoesOnceALaterSnapshotIsOldEnough` demanded the unsafe deletion, so its successor's later snapshot has a receipt.

**Cost.** In format 7, a prune lists the data and reads the manifests twice. After a failed backup or an interrupted prune, [it frees nothing without the operator's word](bug-prune-deletes-snapshots-and-frees-nothing.md). That also holds for the first `--keep` of a repository of format 8 whose first backup left data over.

**What cannot be known.** A missing snapshot of format 7 leaves no trace if listed ones refer to all its objects. It can lose some only if it was taken beside the oldest kept one, and builds on a snapshot that goes. That is [an open bug](bug-prune-misses-a-snapshot-without-data.md).

Index: availability | prune destroyed a missing snapshot of format 7 that was slow or had been copied
