# A leader back from an old disk passed the lag bound

**Fixed.** Only the simulator has shown it.

**Found by** an independent model that reviewed two changes to voting, and ran 4,700 new seeds of the simulator.

**How it showed.** In seed 700189 of `TestRandomSeedsWithHugeWrites`, ash took a write while the voter sjc lacked an entry that was released over 6 s of service before.

**Cause.** Every site notes when entries are released, so that a laggard gets no fresh start under a new leader. But it noted the time at which it released them itself.
Ash caught up 5.3 s after that entry's release, and so took it for new. It knew that it could not time the entries on its disk, but not that the same held for those that it had missed.

**A wrong guess.** We blamed the old disk's commit index. No old disk is needed: the new stories break the bound with a successor that only restarted, was cut off or paused, or got its entries late.

**Fix.** A site times a release when the leader tells of it, whether it has the entry or not. After a start, a pause or a time without a leader, it times nothing until it has again watched a leader release entries for two heartbeats.
As before, a leader takes no write while a voter that is in touch lacks an entry that it could not time. No quorum, message or stored byte changes.

**Cost.** A site that leads soon after an absence waits for a lagging voter, until that has caught up or is voted out, even if it was within the bound.

**Tests.** `TestALeaderBackFromAnOldDiskKeepsTheLagBound`, and the stories `absent_successor_gives_a_laggard_no_fresh_start` and `late_successor_gives_a_laggard_no_fresh_start`. All three fail without the fix, and each half of it has a mutant.

**An attempt that failed.** The first version, commit e033f43e, also took a new leader's own first entry for untimed. Such a leader held writes until its furthest voter had answered. No random seed minded, but six stories and three more mutants failed.

**The sweep.** The fix passed the usual seeds and 19,200 new ones, but for one that showed [an older bug](bug-can-lose-overlooks-a-leader.md).

Index: the operator's commands | a site timed entries from when it learnt of them, and as leader let a voter fall too far behind
