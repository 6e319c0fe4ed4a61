# Prune deleted the last sound snapshot

**Who found it.** A model that searched the code for deletions without proof. An independent model then showed it on the real programs.

**How it showed.** One bit flipped in the newer of two snapshots. Every moment could still be restored from the older one and the log. Prune deleted that one, and nothing could be restored.

**Cause.** Prune has no key, and checked the snapshot that it kept by the sizes of its objects.

**Fix.** From format 8 on, a manifest has a checksum of each layer as it is stored, and of its own sealed part. Before prune deletes a snapshot, it downloads the oldest one that stays and compares them. Only that one matters, since every way from a deleted snapshot to a kept moment passes its position.
The first snapshot of format 8 is whole, or it would inherit layers without checksums for ever.

An older snapshot can be checked only by opening it. Prune does that if the repository is unencrypted, or if it is given `--identity`. Otherwise it keeps the earlier snapshots, says why, and exits 0, because nothing is damaged and the state ends by itself after the upgrade.

**Prune still needs no key,** as the manual promised before this fix. The first snapshot of format 8 replaces all older ones, unread, once it is older than `--keep`. The delay until then is the fix's cost, and cannot be avoided. Without a key or a checksum, an encrypted object with a flipped bit looks like any other, so deleting sooner would bring this bug back.

**Two mistakes on the way.** We first compared the sealed part's checksum only if the field was there. `TestABadObjectIsNamed` flipped a bit in the field's name, and `verify` passed. The manifest's format now decides whether the field must be there.
In fd7d8c79 we also let the first snapshot with a leader go unread, since it seemed to replace nothing. But it replaces any old leaderless one, which may be the last that is sound.

**What we did not do.** S3's ETag is not a hash of the content under every kind of encryption, it is not computed anew on a listing, and a directory has none.

**Tests.** `TestPruneReadsBackWhatReplacesAnOlderSnapshot`, `TestAnOldLeaderlessSnapshotStaysIfNoOtherIsSound`, `TestASnapshotWithoutChecksumsReplacesNothingUntilAKeyHasCheckedIt`.

**Cost.** A prune that deletes a snapshot downloads a whole one. A backup hashes what it sends once more, and a manifest grows by 38 bytes a layer. Without a key, an encrypted repository can hold up to twice `--keep` after the upgrade, and is not trimmed before it.

With 300 MB in a local directory, on three cores of a busy machine, three prunes took 0.43 to 0.57 s, against 0.20 to 0.26 s with release 1.2.0. Three full backups took 1.8 to 2.3 s, against 1.6 to 1.9 s. Over a network, the download will dominate.

Index: backups | prune deleted a sound snapshot for one with a flipped bit
