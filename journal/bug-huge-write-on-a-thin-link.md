# One huge write stopped all writes while it crossed a thin link

**How it showed.** An independent review worked it out from the code, and a second showed it in the voting simulator. One voter of five has links of 2 Mbit/s, the leader takes one write of 4 MB, and another site dies.
Writes had not resumed 10 s later, which breaks promise 5. No answer was wrong.

**Cause.** It was a cost of [the fix for floods](bug-flood-costs-copies.md). A write is one entry. Promise 1 needs every voter to have a released entry within the lag bound, so one that is larger than any one value
is released only once every voter that is worth waiting for has it. All later writes are behind it, and 4 MiB need 17 s on that link.

**Fix.**
1. No entry of over 640 KiB enters the log unless the link to each voter in touch has, within the last second, been seen to carry it within the lag bound ([clearance.go](../internal/lognode/sequencer/clearance.go)).
   Only running a command tells its size, so the leader discards the entry, tries the links with padding ([burst.go](../internal/bandwidth/burst.go)), and runs the batch again. Light writes go on meanwhile.
   A command that does not fit is refused, with the link's name: at once if that has shown its limit, and otherwise after 2.5 s. No message changes.
2. A link can become thin just after it was tried. If a site is then lost, the write is awaited for only 7.5 s more, and the voter that lacks it loses its seat, if the others are a majority.
3. The new schedules found a sibling. A new leader sent a voter's backlog twice, since the refusal of its first probe came after it had skipped the probing. With 1 MB at 2 Mbit/s, writes paused for 9.9 s. That refusal is now ignored.

**Tests.** `TestWritesResumeWhileAHugeOneCrossesAThinLink` demands what it did, and passes by point 2. `TestHugeWrites` and `TestWhatALinkCannotCarryInTimeIsRefused` run the real servers: sound links must serve the write at the first try,
and thin ones must neither stop writes nor cost their voter. In 120 such schedules the longest pause was 6.3 s. The sequencer has `TestALargeEntryWaitsForItsClearanceAndRunsOnce` and `TestWhatIsNotClearedIsRefusedAndTheRestRuns`.
The stories `loss_behind_a_huge_write` and `new_leader_sends_a_backlog_once` have mutants.

With real processes, five sites and one on 2 Mbit/s, 4 MB were served in 0.8 s before the throttling, and refused in 1.1 s after it. 1 MB was still served.

**What was not enough.** Taking a known limit as proof let 2 MB onto a link of 2 Mbit/s, whose first reading was 3.3. A limit now only refuses.

**Cost.** A write of over 640 KiB that follows no other within a second runs twice, and waits for at least 128 KiB of padding to reach each voter. 4 MiB need 7 Mbit/s to every voter, and 17 with a lag bound of 2 s.

**What is left.** Both take a second failure within seconds.
- A link that becomes thin while the write is crossing, or in the second before, still holds all writes until it has crossed, if no site is lost or no majority is left without that voter.
- If the leader dies while a released write of up to 1 MiB is crossing, its successor starts again, and may have to drop that voter. One of the 120 schedules did, with a log of under 1 MB.

## The attempt to break it

None yet.
