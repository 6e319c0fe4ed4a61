# A leader back from an old disk passes the lag bound

**Open.** No fix has been tried, and it has not been shown on real processes.

**Found by** an independent model that reviewed two changes to voting, and ran 4,700 new seeds of the simulator.

**How it shows.** In seed 700189 of `TestRandomSeedsWithHugeWrites`, ash takes a write while the voter sjc lacks an entry that was released over 6 s of service before.

**Suspected cause.** `mayBeOverdue` covers the entries whose release a leader could not time. After a start, that mark begins at the commit index on the disk, which is too low on an old one.
With those two changes disabled the seed passes, but its schedule differs from early on, so they are neither blamed nor cleared.

**Test.** `TestALeaderBackFromAnOldDiskKeepsTheLagBound` is expected to fail.
