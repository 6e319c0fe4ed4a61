# One huge write stopped all writes while it crossed a thin link

**Fixed in format 10,** by [the last section's rules](#the-fix-that-stands). The clearance and the abandoning that come first here were deleted when [a stated minimum](min-link-rate.md) came in. The bug was then listed as a limit for a while, but promise 5 has no exception for a thin link.

**How it showed.** An independent review worked it out from the code, and a second showed it in the voting simulator. One voter of five has links of 2 Mbit/s, the leader takes one write of 4 MB, and another site dies.
Writes had not resumed 10 s later, which breaks promise 5. No answer was wrong.

**Cause.** It was a cost of [the fix for floods](bug-flood-costs-copies.md). A write is one entry. Promise 1 needs every voter to have a released entry within the lag bound, so one that is larger than any one value
is released only once every voter that is worth waiting for has it. All later writes are behind it, and 4 MiB need 17 s on that link.

**Fix.**
1. No entry of over 640 KiB enters the log unless the link to each voter in touch has, within the last second, been seen to carry it within the lag bound (`clearance.go`).
   Only running a command tells its size, so the leader discards the entry, tries the links with padding (`burst.go`), and runs the batch again. Light writes go on meanwhile.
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

## A follower was lost, and the voter behind the thin link was needed

**How it showed.** Of three sites, the link to one follower thins to 1.1 Mbit/s just after its trial, 4 MB set out, and the other follower dies. Writes resumed only when the entry had crossed. With real processes that took 29.6 s.

**Cause.** The trial is over before the link thins. The voter that lacks the entry cannot be dropped, since it is needed. And the leader could not take the entry back, since it had committed it with the dead follower.

**A wrong belief.** We had written that the survivors must elect the one that has the entry, because the dead follower may have synced it. But only the leader commits, and Raft lets it be as late as it likes in counting its own copy.
The early commit had gained nothing, since the write is not released until every voter has it.

**Fix** (`abandon.go`). No message or stored byte changes, and no log is cut but by a successor, as usual.
1. While it awaits a voter, the leader does not tell Raft of its own sync. It does if a change of membership waits behind the write, and can be committed without that voter.
2. A leader that resigns before the write is committed votes as if its log ended before it, until that log changes. Safety rests on this point alone.
3. If a site is lost, the write is 5 s old, and a voter that lacks it is needed, the leader gives way. The gateway sends the command to the successor, which tries its links and refuses it.

With real processes the same schedule now paused writes for 4.6 s.

**Tests.** `TestWritesResumeWhenALinkThinsUnderAHugeOneAndASiteIsLost` demands what it did, and passes. The story `leader_abandons_a_huge_write` has the loss at seven moments, and mutants for points 1 and 2.
Point 2 is in [membership.pml](../model/README.md#sizes), where Spin finds a lost entry if a committed one may be abandoned too. No random seed had a huge write, so `TestRandomSeedsWithHugeWrites` is new. It runs 100 seeds, which include old disks, and a sweep of 2,000 found no failure.

**What failed on the way.**
- A leader noted that it awaited a voter only once the write was committed. So it now took the wait for an unexplained stall, and resigned after 2.4 s. The story `oversize_write_costs_no_copy` caught that.
- A follower died 9.8 s into the write. At 10 s the leader still counted on it, gave up on the other, and so committed the write. It now gives up only once the followers on which it counts have answered a later heartbeat.

**Cost.** After a loss, a huge write that needs over 5 s costs an election, even if it had nearly crossed. A leader that is [restored with its memory](bug-restored-with-its-memory.md) could abandon a write that it had since committed, but that fault can already lose writes.

## What is still open

A follower can die in the few round trips between the leader's giving up on the other, which commits the write, and the end of that voter's drop. If the thin link carries under half of the demand, the leader stops waiting at once, and the same holds for the time until that drop.
We know of both by reading only.

The larger gap is the leader's own death, which `TestWritesResumeWhenTheLeaderDiesAndAHugeWriteMustCrossAThinLink` shows. A follower that has acknowledged the write cannot know whether it was committed, so it cannot abandon it.
It would have to hold its acknowledgement back until the leader says that all have the write. That takes a new message each way, and was not built.
[A marker at the voter that lacks it](bug-backlog-on-a-thin-link.md#the-attempt-that-was-removed) passed this test, but was removed.

Of three sites, one follower has the write when the leader dies, so only it can be elected, and it must send the write to the other.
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

## The fix that stands

On release 1.4.0, the pause reached 131 s on the real programs. With 4 MB on links of 0.3 Mbit/s, writes now resumed 5.4 s after the leader died, and 5.2 s after a follower did. A write of 2 MB at 2 Mbit/s cost no vote, and others waited 7.6 s for it.

- **After a loss, the voter [skips its backlog](bug-backlog-on-a-thin-link.md#the-fix).** It does not matter who has the write, or whether it was committed. So that one rule covers a lost follower, a lost leader and a stalled disk, where the abandoning covered only the first.
- **With no other fault, a voter gets up to 10 s for one entry,** if its link has not failed. The release is not withheld, as it was in release 1.3.0. That had been for promise 1, and the first rule now drops the voter within 5 s of any loss.

We first let that time run on after another fault. `loss_with_a_full_window` then failed in 6 of 216 tellings, since a follower's stalled disk shows only once the write has crossed.
We also made writes wait for a voter whose entry needed 29 s. The leader then wrote nothing, and was late to notice that its own disk had stalled.

**Tests.** The three that had become expected failures demand what they did, and pass: `needed_link_thins_behind_a_huge_write`, `oversize_write_costs_no_copy` and `TestWritesResumeWhenALinkThinsUnderAHugeOneAndASiteIsLost`.
So does the test of the leader's death, and that of a follower's stalled disk now allows 10 s where it allowed 90. `loss_with_a_full_window` has its write of 1.5 MB again, with and without a stated rate.

**Cost.** Other writes wait while such an entry crosses. One that needs over 10 s still costs its voter the seat, where release 1.3.0 tried the links and refused it. A stated `min_link_rate` refuses it too.
Writes do not enter the log in pieces, so [a huge one still delays the others](bug-neighbour-latency.md).

Index: availability | all writes waited while a huge one crossed a voter's thin link
