# Slow parts and overload at the peak, before and after their fixes

## The questions
Do a disk that has run out of bytes a second, and an overload, now lower the rate without stopping payments? Does a cluster with ten times more data than memory pass a whole audit after a cold start and a return?

One machine cannot answer these. Its 32 cores do not carry five sites at 3.5 times the peak, all sites would share one disk, and its page cache holds all the data.

## The answers
**Slow disks no longer stop payments.** The flood's goal was only just met in one run, and missed in the other. All audits finished and passed.

| | goal | [1.4.0](slow-parts-at-the-peak.md) | before | first fixes | all fixes |
|---|---|---|---|---|---|
| the leader's log has 10 MiB/s: the slowest write, s | 2 | 21 | 4.4 | 0.9 | 0.8 |
| the poorest gateway's share of the richest's then | 0.5 | under 0.1 | 0.47 | 0.91 | 0.92 |
| all stores have 6 MiB/s: the longest time with no write or no read answered, s | 1 | 22 | 27.8 | 0 | 0.25 |
| the poorest gateway's share then | 0.5 | | 0.23 | 0.63 | 0.54 |
| one store of the last site has 15 MiB/s: that longest time, s | 1 | 12 | 9.5 | 0 | 0 |
| the poorest gateway's share then | 0.5 | | 0 | 0.75 | 0.55 |
| 3.5 times the peak for 15 s: thousand writes a second | | 200 to 310 | 465 | 451 | 457 |
| the most without reads | | | not measured | 655 | 567 |
| the first as a share of the second | 0.8 | | | **0.69** | 0.81 |
| the slowest write and read in that flood, s | | 15.5; 5 | 2.9; 12.3 | 2.4; 0.8 | 3.2; 4.3 |
| moves of the lead for speed | 1 in 10 minutes | 6 in 9 | 3 in 13 | 2 in 13 | 1 in 18 |
| commands that got UNKNOWN or UNAVAILABLE | | | 224,000 | 0 | 0 |

"Before" is 0f9b94d8, and "all fixes" 694a6f4e. "First fixes" was a merge of the branches under way, which lacked the last changes to reads' giving way and to the judging of disks. **Each column is one run, on other machines.**

## The method
A model ran the 21 machines of [where-the-time-goes](where-the-time-goes.md), with 40 million accounts and `min_link_rate` at 250 Mbit/s. The caps were the kernel's, on the whole device, behind the page cache.

    holdout-lab trial record s s-1.json --share 1/6 --accounts 40000000 --writes 150000 --reads 600000 \
        --pipeline --day 0 --duration 600s --burst-at 60s --burst-for 15s --burst-factor 3.5

The flood came first. The leader's log was capped for 25 s, and all stores for 40 s. Four leaders' sites were then lost 12 s apart, one store of the last was capped for 45 s and later restarted, and the four returned.
`bench/timetable.py` gives the figures. Silences are counted in steps of 0.25 s, and a share is the worst of any 5 s. The most without reads is from a flood of its own, on 4 million accounts and another leader, so that ratio is rough. Only 525,000 writes a second were offered beside the reads.

## What the figures hide
- **Payments still fall behind a slow store.** They ran at 52,000 a second behind all stores and 100,000 behind one, and clients that never give up waited up to 28 s. They were on time 11 to 13 s after the first cap ended. Reads took at most 0.2 s under the caps.
- **Slowing early costs rate.** Behind the one store, the old code carried 133,000 a second, by filling its buffers and then stopping.
- **These runs show no gain from the reads' giving way.** The [new executor](where-the-time-goes.md#after-it) had already lifted the flood's rate. In the last run 8.6 million reads and 2.8 million writes waited over 2 s, where 0.5 million writes did before. The lead also moved during that flood, since the leader's host took 17% of its cores.
- **The lead still moves for taken cores,** four times in the last run, whose hosts were the busiest.
- **The last site cannot leave its host.** In the last run that host took 3.8 of the log's 8 cores. Writes were on time only 25 s after the store's cap ended, and the store's restart then cost 3.5 s of silence and waits of 7.6 s. In the other two runs it cost 1.25 s of silence, and waits of 3.2 and 2.0 s.
- **While a backlog drains, shares fall to a third,** partly because a gateway that has caught up has only its usual load to send.
- A young log writes each byte twice until it has gone round once: 34 MB/s at the peak, and then 17.

## Ten times more data than memory
[That trial](ten-times-memory.md) had no verdict, since its audits were cut short. We repeated it once with 0f9b94d8, so without the fixes above, on the same layout and data. All gateways were 16 to 38 ms from the sites.

| | then | now |
|---|---|---|
| the audit | stopped at 44% and 32% | **passed, in 271 s:** 40 million balances and the ids of 67 million writes. So did 1,500 questions about the past |
| a site returns empty | reads waited up to 8 s | no write waited over 0.7 s, and no read over 1.4 s. It voted within 330 s |
| all logs are killed, and started 3 s later | writes fell 112 s behind | 135,000 writes a second for 40 s. They fell 7.4 s behind, and were on time after 57 s |

The cold leader's executor ran for 92% of the time, and hardly waited for the stores. We took no profile of it. The lead also moved three times in 10 s, because a follower's starved host was taken for a bad link, which [has since been fixed](bug-starved-witness-moves-the-lead.md).

The four trials took 142 core-hours.

Index: availability | slow disks, overload and ten times memory on separate machines, before and after the fixes
