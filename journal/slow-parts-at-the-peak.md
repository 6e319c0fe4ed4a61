# Slow parts, overload and restarts at the peak

A model ran four trials of release 1.4.0 with `bench/separate`, on the 21 machines of [where-the-time-goes](where-the-time-goes.md), with `min_link_rate` at 250 Mbit/s. Two had 40 million accounts. Two had 4 million, on disks of 8 GiB.
In 1.28 billion requests no acknowledged write was lost, and all balances were right. A dead site cost a write 1.9 s at most. Slow parts cost far more.

Later entries fix [the slow stores](bug-slow-stores-stop-everything.md) and [the copies on a full disk](bug-copies-take-the-last-room.md). [A later trial](slow-parts-on-separate-machines.md) repeats most rows. Each row is one run unless it says otherwise.

| fault | what happened | cause |
|---|---|---|
| The leader's log has a disk of 10 MiB/s for 25 s, where it writes 17 MB/s | 2.26 million writes waited over 2 s, and up to 21 s. The lead stayed, beside four sound sites | A disk is judged by the length of its syncs, and the gateways' shrinking windows probably kept those short. At 5 MiB/s a sync stalled for 1 s, the lead moved, and the slowest write took 1.9 s |
| The same | Two of six gateways kept their whole rate. Another fell under 2,000 writes a second for about ten seconds, and at times to none | Its window fell to the minimum of 32 KiB. The windows do not converge to equal shares |
| All stores have disks of 6 MiB/s for 40 s | After 20 s all writes and reads stopped, until the disks were fast again 22 s later | Not traced. The stores seem to run at full speed until a buffer is full, and then to stop serving |
| One store of the last site has a disk of 15 MiB/s for 45 s | After 24 s all writes and reads stopped for 12 s, and then again for 3 s | Probably the same |
| A store of the last site is killed, or loses power, and starts again. Three runs | No write or read was answered for about 9 s after it logged "in service" | The replay from its last write-back. [It has since been shortened](restart-at-the-last-site.md) |
| 3.5 times the peak is offered for 15 s | Reads waited under 5 s, and payments up to 15.5 s | Reads do not give way to payments |
| None | The lead moved ten times in nine minutes | [It moves for small gains](bug-lead-moves-for-small-gains.md), and for taken cores |
| Four sites return, with the last site's disks two thirds full. Two runs | Writes were refused on and off, for up to 8 s and 3 s at a time. In the second run, status gave no warning beforehand | The fixed reserve and headroom are large on 8 GiB, so this is partly the set-up. But the copies went on while payments were refused |

**Why only the moves of the lead have a test.** The simulators' disks delay syncs, but have no cap on bytes or operations a second, which is what these disks ran out of. Work takes no virtual time, so a replay and an overload of cores cost nothing there.
Giving the simulated disks those two caps is the first step for the first four rows. Nobody has yet tried to simulate the last row.

Index: availability | eight bugs from slow disks, overload and restarts on separate machines
