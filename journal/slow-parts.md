# Slow parts are judged by comparison

**The goal.** A disk whose syncs take 500 ms, or a process with a tenth of its cores, should cost payments nothing after 3 s: their p99 is then within 50 ms of the usual. Status names the cause, and the lead never moves on a healthy cluster.

**It is mostly met at small loads, and [in half of the cases at the peak](gates-at-full-size.md#slow-parts).** A model made every run here, on three or eight cores of a busy virtual machine. Other work shared those cores, and the usual p99 wavered between 64 and 197 ms, which is as much as the goal allows. The stories in `clustersim/slow_test.go` have no such noise.

    holdout-lab drill slow/each slow/each-of-2 slow/everywhere slow/on-and-off --writes 1500 --reads 4000 --accounts 100000 --pipeline

## What the drills found

Each cell has the p99 from 3 s on, the usual p99 in brackets, and the slowest request, in ms at the entry point that lost the most. No run is left out of a row.

| fault | before | after |
|---|---|---|
| the leader's log syncs slowly, of five sites | 107 (69); 1,360 | see below |
| a follower's, of five | 117 (76); 180 | see below |
| the leader's, of two | **663** (128); **2,570** | 117 (76); 1,100, and **152** (98); 1,260 |
| the follower's, of two | **5,301** (117); **5,390** | 128 (107); 1,090, and 107 (76); 1,100 |
| every disk syncs slowly | **the lead moved three times in 30 s** | nothing moved |
| the stores sync slowly at the leader, of two | 90 (90); 130 | 128 (117); 150, and 152 (152); 180 |
| a store of the leader is starved, of two | 139 (90); 180 | 139 (98); 240, and 139 (128); 260 |
| the leader's log is starved, of five; three runs | not run | **1,116** (165); 1,520, then 117 (98); 980, and 117 (82); 560 |
| the same, of two | not run | **5,127** (76); **5,130**, and **362** (107); 1,010 |
| the follower's log is starved, of two | not run | **255** (152); 290, and **304** (139); 320 |

Before, status named a slow part only in the reason for a lost vote. Afterwards it named the process in every run. At 50,000 writes and 200,000 reads a second, slow syncs at the leader's stores gave 139 (107) before, and a starved store there 152 (107). Hedges and routes cover those two, but only just.

Afterwards, at that load and five sites, a slow log gave **181** (128) at the leader, which handed over after 1.6 s, and 152 (107) at a follower. Slow syncs at the stores gave 107 (82) and 165 (128). That run outgrew its disk before the starved processes and the audit.

## Disks

The old rule did not count on a disk that took over 500 ms. That limit was wrong in both directions. A disk of 450 ms stayed in every write's way for good. And if all disks took 600 ms, a write waited for two syncs, the leader took that for a stall, and it handed over to a site that was no better.
At two sites the policy dropped the slow follower only after 5 s, by a change that had to pass through the slow disk.

**A disk is now slow if its best reading of the last second is four times the worst reading of most voters' disks.** One verdict serves the choice of leader, the seats and status.

| option | why not |
|---|---|
| A lower absolute limit | A shared disk has bursts of 100 to 960 ms, and each would move the lead. |
| A limit that the operator states | It cannot tell one slow disk from all of them, and only the first is cured by a move. |
| Compare the latest readings | They are up to 200 ms apart. When a shared stall ends, the leader would see itself quick and its follower slow, and drop it. The spans of a second overlap, so they cannot do that. |
| Judge by each site's lag | A thin link causes lag too, and the leader has none. |

**The trade at two sites.** A site with syncs of 250 to 500 ms used to keep its vote, and now loses it. Writes then have one sure copy, where they had two and waited up to a second. Below 250 ms the site keeps its vote, and writes wait for it. That limit is a quarter above the 200 ms up to which "can lose" counts on a disk.

**What failed on the way.**
- The first version made the slow follower unfit whenever writes waited for it. With two of five sites dead it was needed to vote those out, so nothing could change. The story `trap_restart_is_at_most_one_membership_behind` caught that. The others must now be a quorum without it.
- The lead first moved after 2.7 s, later than under the old rule. A reading fell back after the first slow sync, and the verdict then waited 0.7 s more as urgent advice. Without both delays it moves after 1.65 s.

## Cores

On separate machines, a leader whose host took 3.5 of its 6 cores carried two thirds of the peak, and writes waited 11 s. An executor that is never idle does not show that, since overload looks the same and no other site would do better.
So a log or a store measures for how much of the time it is kept from running: by late timers, which show a quota, and by the kernel's count of steal. From 50% the lead leaves its site.

Under equal quotas the load itself would starve each leader in turn. So if the next leader is starved within 10 s, and the last has recovered, the load is blamed, and nothing more moves for it. The four storm drills moved no lead.

**The first version was restless on real hosts.** With 10 to 50% stolen on and off, the lead moved 16 times in ten minutes: seven times for starvation, and six times back for speed. One move went to the second worst place, probably because a successor had to lose under a quarter as much. Each paused writes for 0.5 to 1 s. Three changes followed, and **none has run on such hosts**:

- The successor is the best placed of those that lose under half as much.
- The lead does not move for speed to a site that loses a quarter of the time, and twice as much as the leader.
- A site that was left does not get the lead back for speed for a minute, and twice as long each time.

## What is still open

- **The peak.** The drill's audit takes longer than its faults there, and the figures came only after it, so two runs ended without any. The drill now prints them as it goes.
- **A starved leader of two sites made writes wait 5 s in one drill of two,** probably because it kept the lead. In the other it handed over after 1.7 s. The cause was [found later](what-moves-the-lead.md). It also stays, by design, if a move would make a further loss fatal.
- **A starved log of two sites keeps its vote,** so each write waits for its turns, and the p99 stays 100 to 250 ms over the usual. Voting it out would give up the second copy for a wait far below 2 s.
- The lead leaves a starved site even if that still has cores to spare.
- The stores' slow syncs are named, but move the lead only once the stores are 5 s behind.

Index: availability | slow disks and starved processes: one verdict by comparison, and what moves the lead
