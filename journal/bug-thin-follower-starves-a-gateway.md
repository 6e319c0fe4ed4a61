# One burst into a thin link stops a gateway's other writes

**Open.**

**Who found it.** An independent model testing the fixes to voting and status.

**How it shows.** One of three voters gets links of 1.1 Mbit/s, and a client pipelines 3,000 SETs of 1 KB. Another client of that gateway gets only UNKNOWN for 24 s, in 5 of 8 runs. In the others the voter is dropped. Release 1.2.0 has gaps of 9 to 15 s.
A client of another entry point waited 3.9 s, so status rightly calls the cluster writable.

**Cause.** The leader slows writes to what that voter's link carries, on purpose. The gateway's window counts commands, and starts at 8,192. It shrinks only once answers are late, and by then all 3 MB are in the stream, which runs in order.

**The attempt that lost.** Commit c56555a3 lowered that start to 512. On real processes the gap fell from 24 s to 6.5 s in one run, which confirms the cause. But `TestFloorsDoNotPushEachOtherUp` and `TestWindowsThatShareALeaderKeepItsQueueShortAndStarveNoShard` failed. Values of 2 KB would also bring the bug back.

**What is left to try.** The window could also bound the bytes under way, by what was answered in the last second or about 512 KiB. There was no time to build that and test it under overload and failover.

**Test.** `TestABurstIntoAThinLinkFailsNoOtherClient` is expected to fail. Its other client waits 24 s too.
