# A store that was silent for 0.2 s lifted the bound on what a recovery loses

**Who found it.** An independent model testing hung disks at the last site.

**How it showed.** The syncs of the only store hung, and it was also paused for 0.45 s now and then, as under a CPU quota. After a power cut that took the log's disk, a forced recovery lost 621 payments of 33 s, where [3 s are promised](bug-slow-stores-lose-more.md). Busy cores did the same with no pause.

**Cause.** Writes wait for the best redo log among the stores that serve, and an own store stops serving after 200 ms of silence. A partition with no such store added nothing to the bound. The leader refuses writes only after a second of silence, and meanwhile ran every waiting command from its memory.

**Fix.** A partition that no store in touch serves counts at the last report of its silent ones. A silent store still does not count beside one that is in touch, so the bound is never looser than before.

The same model read a second gap. A nearly full store reports no redo log, so that deletions can run, and that waived the bound for its partitions even while a copy with a hung disk took the payments. Such a store now just does not count.

**Cost.** None with sound disks, since a second of silence ends writes before the bound does.

**Tests.** `TestAnOwnStoreThatMissesItsReportsStillHoldsWritesBack`, and a case of `TestEachPartitionIsLoggedAsFarAsTheBestVoterHasIt`.

Index: the last copy | a short silence of a store with a hung disk let writes go on beyond the 3 s that a recovery may lose
