# A process that was started right after a kill found its folder locked

**Found by** a model that restarted a store in the trials on separate machines.

**How it showed.** The new process exited at once, and said that its folder was in use by another process. Without a supervisor that tries again, the store stayed down.

**Cause.** Linux frees a killed process's memory before it closes its files. So a large process keeps its lock and its ports for seconds after `kill -9` has returned.

**Fix.** `holdout serve` first [waits](../internal/storage/datadir/lock.go) up to 10 s for the lock to go. It does so before it reads anything in the folder, since a predecessor that is stopping in good order may still write a newer layout there.
We did not build a test of whether the holder is dying. `/proc/locks` would tell, but not across containers, nor on macOS.

**Cost.** A second process on a folder that is really in use is refused after 10 s, and not at once.

**Test.** `TestAProcessWaitsForItsDyingPredecessorToLetGoOfTheFolder`.

Index: availability | a killed process keeps its folder's lock for seconds, so its successor now waits for that
