# One huge write stopped all writes while it crossed a thin link

**Partly open.**

**How it showed.** An independent review worked it out from the code, and a second showed it in the voting simulator. One voter of five has links of 2 Mbit/s, the leader takes one write of 4 MB, and another site dies.
Writes had not resumed 10 s later, which breaks promise 5. No answer was wrong.

**Cause.** It was a cost of [the fix for floods](bug-flood-costs-copies.md). A write is one entry. Promise 1 needs every voter to have a released entry within the lag bound, so one that is larger than any one value
is released only once every voter that is worth waiting for has it. All later writes are behind it, and 4 MiB need 17 s on that link.

**Fix.**
1. No entry of over 640 KiB enters the log unless the link to each voter in touch has, within the last second, been seen to carry it within the lag bound ([clearance.go](../internal/lognode/sequencer/clearance.go)).
   Only running a command tells its size, so the leader discards the entry, tries the links with padding ([burst.go](../internal/net/bandwidth/burst.go)), and runs the batch again. Light writes go on meanwhile.
   A command that does not fit is refused, with the link's name: at once if that has shown its limit, and otherwise after 2.5 s. No message changes.
2. A link can become thin just after it was tried. If a site is then lost, the write is awaited for only 7.5 s more, and the voter that lacks it loses its seat, if the others are a majority.
3. The new schedules found a sibling. A new leader sent a voter's backlog twice, since the refusal of its first probe came after it had skipped the probing. With 1 MB at 2 Mbit/s, writes paused for 9.9 s. That refusal is now ignored.

**Tests.** `TestWritesResumeWhileAHugeOneCrossesAThinLink` demands what it did, and passes by point 2. `TestHugeWrites` and `TestWhatALinkCannotCarryInTimeIsRefused` run the real servers: sound links must serve the write at the first try,
and thin ones must neither stop writes nor cost their voter. In 120 such schedules the longest pause was 6.3 s. The sequencer has `TestALargeEntryWaitsForItsClearanceAndRunsOnce` and `TestWhatIsNotClearedIsRefusedAndTheRestRuns`.
The stories `loss_behind_a_huge_write` and `new_leader_sends_a_backlog_once` have mutants.

With real processes, five sites and one on 2 Mbit/s, 4 MB were served in 0.8 s before the throttling, and refused in 1.1 s after it. 1 MB was still served.

**What was not enough.** Taking a known limit as proof let 2 MB onto a link of 2 Mbit/s, whose first reading was 3.3. A limit now only refuses.

**Cost.** A write of over 640 KiB that follows no other within a second runs twice, and waits for at least 128 KiB of padding to reach each voter. 4 MiB need 7 Mbit/s to every voter, and 17 with a lag bound of 2 s.

**What is left.**
- A link that thins, and a loss within 10 s that leaves no majority without its voter, are two failures within seconds. Writes wait until the huge one has crossed.
- If the leader dies while a write is crossing, its successor starts again, and may have to drop that voter for promise 1. One of the 120 schedules did, with a log of under 1 MB.

## An abandoned write kept the links full

**How it showed.** A leader that had given way (below) could not take back what it had sent. Of three sites its links are needed if its successor is lost, and 4 MB fill 1.1 Mbit/s for 29 s.

**Fix.** A site that stops leading resets its Bulk connection to each site that it has sent an oversize entry, and that has yet to sync it. That empties the transport's queue and the kernel's. To Raft it is a loss of messages.
The simulator loses what has not wholly left, and charges three round trips for the new connection.

**Tests.** `TestWritesResumeWhileAnAbandonedHugeOneFillsTheLinks` demands what it did, and passes. The story `leader_takes_back_a_huge_write` has the mutant.
`TestResetTakesBackWhatHasYetToCross` and `TestAbortLeavesTheKernelNothingToSend` use real TCP.

**Cost.** A new connection, and whatever else was on the old one is sent again. A handover just behind a huge write can become an ordinary election.

## What is still open

Of three sites, the link to one follower thins to 1.1 Mbit/s just after its trial, 4 MB set out, and the other follower dies. Writes resume only when the entry has crossed, after about 29 s.
`TestWritesResumeWhenALinkThinsUnderAHugeOneAndASiteIsLost` is expected to fail. At five sites, with every link thinned and a loss 0.1 s into the write, they resumed within 12 s. No answer is wrong.

Each cure above was built, and none reaches this. The trial is over before the link thins. The voter that lacks the entry cannot be dropped, since it is needed. And the leader cannot take the entry back for good: the dead follower may have
synced it, so the two survivors must elect the one that has it. We have no proof that no fix exists. An entry that [entered the log in pieces](bug-neighbour-latency.md) could be abandoned half way, and that was not built.

A slow link between two followers has the same effect. Of three sites, one follower has the write when the leader dies, so only it can be elected, and it must send the write to the other.
With 1.2 to 2.8 Mbit/s between those two, writes paused for over 12 s in all four such schedules of the real servers. Commit cd3299e has each follower test its links to the others before such a write,
which brought the longest pause in 40 schedules down to 0.9 s. We did not keep that. It takes two new messages and two or three more round trips, and a write that enters the log in pieces would cure both cases.

## The attempt to break it

An independent review **broke promise 5 with failures 15 s apart.** A link thinned to 1.1 Mbit/s just as 4 MB set out, and all writes waited for it, since no site was lost. When one was, at three or four sites, that voter was needed, or the links were the leader's own.

**Second fix.** A huge write is awaited for 10 s at most, which is twice what its links were tried for. The voters that lack it then lose their seats. If they are needed, the leader gives way to one that lacks it, and that one tries its own links.
The stories `link_thins_behind_a_huge_write` and `leaders_links_thin_behind_a_huge_write` have mutants. With real processes, and a follower's or the leader's links cut from 12 to 1.1 Mbit/s under 4 MB, writes paused for 10.1 and 10.7 s.
The cost is a copy, or an election, where there was a longer pause.

These held:
- **Running twice,** by reading. A discarded entry takes its ids' decisions, its stream's record and its answers with it, and a refusal undoes its command. With real processes, a script that writes 1 MB and counts ran once in each of eight calls.
- **Promise 1 after the 7.5 s.** In the simulator, three sites of five died 15 s apart, the first while 4 MB crossed a link of 1.1, 2 or 4 Mbit/s.
- **Healthy clusters.** On a busy machine, 24 writes of 1 to 4 MB were all served within a second: at five sites down to one, just after each election, and after the sites' return. In virtual time, none of 64 writes of 4 MB was refused on links of 16 Mbit/s.
- **Beside 1.0.0.** So were 21 more, under a new leader, while three sites were rolled one process at a time.

A second review tried to make the 10 s cost a copy or an election on steady links, with real processes, and could not. Of 28 writes of 4 MB, none cost a seat, and the slowest took 6.1 s.
All were served with the demo's delays (1.1 s), with round trips of 200 and 400 ms (2.7 s), and with every link at 7 to 10 Mbit/s. Beside a stream of 100 KB writes, one voter's link of 7.5 Mbit/s had four of six refused, and one of 5.5 all six.
The demo's links have no slow start, so real TCP over long round trips is still untried.
