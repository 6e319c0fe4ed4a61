# A drained store left before its receiver could lose a file

**Who found it.** An independent model that tested [the mending of a store during a move](bug-no-mending-during-a-move.md) on the real programs.

**How it showed.** A last site with one copy drained one of its two stores. Within 5 s of "Done.", the receiver crashed and lost its MANIFEST. It went back to its checkpoint, which lacked 16 to 85 partitions. The drained store's folder had them, but a store that has left can never rejoin. The site stayed down in 4 runs of 4.

**Cause.** Two rules said when a partition is safe at its receiver. The source waited for a checkpoint there, and the planner only for a flush. So the planner removed a store that had just logged that it was keeping partitions. The earlier fix had been tested on stores alone, with no planner.

**Fix.** Only the source judges now. The [planner](../internal/cluster/planner/step.go) removes a drained store once that reports that it follows no partition. One that is silent or out of service may be dead, so it leaves as soon as every partition is on some other disk.

We did not take the other way, which is to report only partitions that are in a checkpoint. The trimming of the log and the scrub read that field too, and want to know what is flushed.

**Cost.** A drain ends some seconds later: after the 2 s for which a partition lingers, and the receiver's next checkpoint. No format changes.

**What remains.** A drained store that dies or stops in those seconds still leaves. If the receiver then loses a file before its checkpoint, and no other site has a copy, the site stays down as before.

**Test.** `TestADrainedStoreStaysWhileItMayHaveTheLastCopy` fails without the fix. On the real programs, the finder's fault no longer kept the site down.

Index: the last copy | a drained store left while it had the only copy that could mend its receiver; the planner now waits until the store has let go
