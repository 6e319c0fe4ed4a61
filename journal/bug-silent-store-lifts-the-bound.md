# A store that was silent for 0.2 s lifted the bound on what a recovery loses

**Who found it.** An independent model testing hung disks at the last site.

**How it showed.** The syncs of the only store hung, and it was also paused for 0.45 s now and then, as under a CPU quota. After a power cut that took the log's disk, a forced recovery lost 621 payments of 33 s, where [3 s are promised](bug-slow-stores-lose-more.md). Busy cores did the same with no pause.

**Cause.** Writes wait for the best redo log among the stores that serve, and an own store stops serving after 200 ms of silence. A partition with no such store added nothing to the bound. The leader refuses writes only after a second of silence, and meanwhile ran every waiting command from its memory.

**Fix.** A partition that no store in touch serves counts at the last report of its silent ones. A silent store still does not count beside one that is in touch, so the bound is never looser than before.

**Cost.** None with sound disks, since a second of silence ends writes before the bound does.

**Test.** `TestAnOwnStoreThatMissesItsReportsStillHoldsWritesBack`.

Index: the last copy | a short silence of a store with a hung disk let writes go on beyond the 3 s that a recovery may lose
