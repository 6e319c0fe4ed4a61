# A prune gave up a missing snapshot for a damaged one

**Who found it.** An independent model testing backups.

**How it showed.** The older of two manifests was moved aside, and the newer snapshot had a flipped bit. `prune --keep 0s` deleted 350 objects and succeeded. With the manifest back, neither snapshot restored, in formats 7 and 8.

**Cause.** Prune did not read back a snapshot that replaced no listed one, to save the download. It then gave up the lost snapshot's receipt, data and log by age alone.

**Fix.** The exception is gone from [retention.go](../internal/storage/backuprepo/retention.go). Until the oldest snapshot has been read back, all before it counts as kept, listed or not.

**Test.** `TestADamagedSnapshotDoesNotReplaceAMissingOne` fails without the fix. On real processes, the prune now fails in both formats, and the older snapshot restores.

**Cost.** A prune downloads its oldest snapshot whenever that is older than `--keep`, even if it then finds nothing to delete.

Index: availability | with one manifest missing and the next snapshot damaged, prune left nothing to restore
