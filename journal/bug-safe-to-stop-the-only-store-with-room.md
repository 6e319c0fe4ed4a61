# The only store with room was called safe to stop

**Fixed.**

**Who found it.** An independent model that tested the operator's tools on the real programs.

**How it showed.** Of two sites, one had a store whose disk another program had filled. Status said "HEALTHY" and "can lose 1". `safe-to-stop` approved stopping the other site's store, and `drain` approved that site. After the stop, every payment got UNAVAILABLE.

**The cause.** The leader takes writes while some copy of each partition has room. Status, `safe-to-stop` and `drain` asked only whether another copy was current.

**The fix.** "Can lose" counts only copies that have room. A store without room makes the cluster DEGRADED, and status names it. `logapi.InService` says whether the cluster can do without a process, and refuses to give up the only room for a partition. `safe-to-stop`, `drain`, `site retire` and [the other changes of layout](bug-readdress-stops-the-indispensable-log.md) ask it. A full store or site can still be stopped, since that may be how its disk is grown.

**A fix that failed.** The first version (614b2d3c) counted the room of the store to be stopped only while that store was current. It passed its tests, but failed one of two runs on the real programs. `safe-to-stop --wait` asks again and again, and says yes at the first moment when that store is one entry behind. The first guess, that a tiny store's report of its room wavers, was wrong: status was steady in four runs.

**What it does not cover.** A drain or retirement that had been accepted went ahead if another disk filled while it waited, which was [fixed later](bug-planned-steps-leave-writes-in-doubt.md). A leader of an earlier release does not report room.

**The tests.** `TestACopyWithoutRoomIsNoSpare`, and new cases in `TestEachReasonToWait` and `TestWhatTheOperatorIsTold`.

**The cost.** Nothing on the payments' path.

Index: availability | status, `safe-to-stop` and `drain` counted a full store as a spare copy
