# Every store stopped at once when the disks were full

**How it showed.** In the case `full-stores`, writes were taken until all ten stores had stopped, and reads with them.

**The cause.** The leader never looked at the room that the stores report.

**The fix.** A store is *cramped* when its room, beyond the tenth that every disk keeps free, is less than twice its data or 1 GiB. While every serving copy of some partition is cramped, a command that would do more than delete gets UNAVAILABLE, with the reason. That time does not count towards `id_retention`. A cramped store compacts after deletions, so writes resume by themselves.

A disk can fill all the same. A compaction then fails before it takes the room that a flush needs, and at last the store stops writing and serves from memory. A log leaves its site's stores their room, since they may share a disk.

**The tests.** `TestWritesAreRefusedOnlyWhileNoCopyHasRoom`, `TestWithoutRoomCommandsMayOnlyReadAndDelete`, `TestAStoreWhoseDiskIsFullServesOnAndResumes`, `TestDeletionsGiveANearlyFullStoreItsRoomBack`.

**The cost.** Writes stop with up to 3 GiB free on each store's disk, and a disk of under 2 GiB holds only 30% data. A log that grows for a store is full up to 2 GiB sooner. A write that does fail, as when something else fills the disk in the middle of a flush, still stops the process. So does a log whose disk something else has filled to the last byte.

**What failed.** At first a store stopped writing as soon as a second copy of its data would not fit. A quick client overshot that, and then no deletion could reach the disk.

**Two stalls that were found later,** when `TestDeletionsGiveANearlyFullStoreItsRoomBack` timed out under the race detector. Their fixes were first written in commit cd3299e.

- The compaction that frees the room of deleted keys was tried only once. It is now tried again, after a pause that doubles. `TestACompactionThatFoundNoRoomIsTriedAgain` shows that. This was our first guess at the cause, and the test still timed out afterwards.
- With twelve runs Pebble begins a compaction of its own, and retries it at once if it has no room, so the one that the store had asked for never got its turn. The store flushed its deletions only before it asked for the next, so they stayed in memory and freed nothing.
  The writer now flushes deletions itself. It waits twice as long for each run past twelve, and never adds the 24th, which would stop it. So after a long trickle of deletions that free too little, a large one can take long to make room, or need a larger disk. `TestDeletionsAreFlushedWhileACompactionWaitsForRoom` is the test.

## The attempt to break it

An independent review filled the disks of all ten stores to the last byte from outside, killed the stores, and started them again, twice. None started, so reads stopped too. A store now keeps a file `ballast` of 128 KiB or more, deletes it to start on a full disk, and takes back what is left. Reads then went on throughout, and writes resumed with room. `TestAStoreStartsOnADiskWithNoByteFree` shows it.

The same done to the logs' disks stopped four logs of five. They started again once there was room, with nothing lost.

A store with a few kilobytes was also refused all writes on any disk of 20 GiB or more with under 2 GiB free, as a laptop's may be. A small store may now use 256 MiB of that reserve, while as much again stays free. `TestASmallStoreTakesWritesOnALargeDiskThatOthersHaveNearlyFilled` shows it.

A second review saw both tests fail without their fixes. It read that `ballast` disturbs neither release 1.0.0, `format` nor a restore: only a running store writes it, in a folder that has its identity already.

Index: the last copy | every store stopped at once when the disks were full
