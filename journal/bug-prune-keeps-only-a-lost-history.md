# Prune could keep only a snapshot of a lost history

**Who found it.** [The seeded backup test](seeded-backup-tests.md), once it could return a cluster to old disks. We have not repeated it on real processes.

**How it showed.** A repository had a snapshot of writes that were later given up. One listing of the log came back empty. Prune deleted the sound snapshots before that one, and moments within `--keep` could no longer be restored.

**Cause.** Prune tells such a snapshot by the log that contradicts it. It listed the manifests twice, but believed a single listing of the log.

The test for that showed a second way, with no faulty answer. Prune passes over a snapshot if an entry at an earlier position is within `--keep`, but left out an entry at the very limit. With `--keep 0s`, the newest entry is at that limit.

**Fix.** Prune uses the segments of two listings, and counts the limit as within.

**Test.** `TestASnapshotOfALostHistoryReplacesNothing`.

**Cost.** A prune lists the log twice. For 35 days that is about 1,500 more requests.

Index: availability | after one empty listing, prune replaced sound snapshots with one of a lost history
