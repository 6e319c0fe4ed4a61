# A leader whose disk or cores cap the rate kept the lead

**Found by** models that ran [the peak](slow-parts-at-the-peak.md) and [the burst](where-the-time-goes.md#after-it) on separate machines.

**How it showed.** The leader's log had a disk of 10 MiB/s, and writes waited up to 21 s beside four sound sites. In a later run the lead moved after 8.5 s, and they waited 4.4 s. A leader whose host took one to three of its eight cores fell 6 to 19 s behind in the burst, and stayed.

**Cause.** Each part was judged by its own latency. But the gateways' windows shrink until the queue in the cluster is 100 ms, and the rest waits outside. So the disk's syncs stayed at 80 to 160 ms, on both sides of the rule that wanted a gain of 50 ms for 0.7 s without a break. Cores counted only once half of their time was taken.

**Fix.** The gateways already tell every log whether writes are late. Once they have for 0.7 s, the leader looks for the cause.

- **Its disk,** if the mean wait there is over 25 ms, and four times that of most voters. The lead moves at once.
- **Its cores,** if the executor works for three quarters of the time, and another site has a tenth more time to run than the host leaves it.

A site that was handed the lead is not judged so for 10 s, since the backlog is its predecessor's. So each move gains at least a second of work, and costs a pause of about 0.3 s. A disk whose mean is that high for 2.5 s is slow with no complaint, for clients whose pools keep the queue from the gateways.

| option | why not |
|---|---|
| The share of time for which the disk is busy | With group commit, a sound disk is busy nearly all the time |
| A lower limit on the best sync | A quota lets syncs through at full speed until it is spent |
| The mean alone, at once | One stall of 0.3 s would move the lead |
| A lower limit on starvation | Late timers also show a process's own load, so an overload would chase the lead. Only steal counts here, and only while writes queue |

**Results.** Each row is one run by a model.

| | before | after |
|---|---|---|
| The real servers in virtual time, with a disk of 0.6 times the log: the move; the slowest write | 4.6 s; 3.0 s | 1.7 s; 1.1 s |
| Real programs on eight cores, 40,000 writes a second and 3 MB/s | not run | 1.6 s; 1.0 s |
| The voting simulator, with 14 to 43% stolen from an executor that needs 90% | over 2 s in 9 tellings of 9 | in none |

**What a small load does not show.** At 0.8 MB/s the old rules passed the same story. The windows start at 512 KiB, so they never bind, the queue stands at the disk, and it soon counts as stalled. The story needed values of 8 KB.

**The window for thin links brought it back.** That window holds writes to what each voter has been taking. So the old leader's disk still set the pace as a follower's, and writes waited up to 3.5 s. It also counted a slow leader's own unsynced bytes against its follower. It now applies to no slow disk.

**Not covered.** Cores that a quota or another process takes still count only from a half. No real host has been made to steal cores on demand, so that rule has run only against a model of the executor.

**Cost.** One sum for each host and tick. A disk that is capped within 10 s of a handover is seen by its mean, after 2.5 s, or once those 10 s are over.

**Tests.** `TestADiskThatCapsTheRateIsWorkedAround`, and the stories `lead_leaves_cores_that_cap_the_rate` and `taken_cores_move_the_lead_only_if_that_pays`.

Index: availability | a part that caps the rate is found by the gateways' complaints, and not by its latency
