# A witness whose clock has stopped keeps its seat

**Fixed, in format 8.** It costs availability, and never a write.

**Who found it.** An independent model that tested voting on the real programs.

**How it showed.** Two sites voted, with two witnesses, and the clock of one witness was stopped. 20 s later it was still in the panel, and status said "can lose 1". The leader was killed, and writes stopped until that clock ran again. With a dead witness in its place, writes went on.

**The cause.** A host's promise to a leader ends by its own clock (`voter.promised`), so this witness never votes for a successor. But it answers heartbeats and records markers, which is all that `judgeWitness` asks.

**The fix.** A witness puts its clock's reading into each answer to a probe. Every site compares those with its own time, and takes a clock for stopped if it needs over 2 s to advance by half a second.
The leader unseats such a witness, says why, and leaves it out of "can lose" from that moment. It earns its seat again like any other. No rule of quorums, votes or leases has changed: only which panel a leader proposes.

Three other designs were weighed, and not built:

- *The witness falls silent, or the leader calls it unfit.* A last site needs its answers. And no change can be proposed without a fit quorum, so that site could then never take another back. The witness therefore stays fit, and the last site keeps it if it has no other.
- *The witness ends its promise by the times in the sites' probes.* This needs no new format. But a witness that reads a backlog after a pause would end a live promise early, and leases would overlap with every clock right.
- *The witness counts timer ticks, as a log does.* On a real machine the timers run on the very clock that has stopped.

**The tests.** `TestAWitnessWhoseClockHasStoppedLosesItsSeat`, `TestTheOutlookDoesNotCountOnASeatedWitnessWhoseClockHasStopped` and `TestOnlyAClockThatCrawlsIsTakenForStopped`. The stories `witness_whose_clock_stops` and `last_site_keeps_a_witness_whose_clock_stops` each have a mutant.

**The cost.** About 12 bytes in each of a witness's five answers a second to each site. "Can lose" is still too high for the 2 to 3 s that it takes to notice.
A *site* whose clock has stopped still keeps its vote, and with it its copy. It sends no probes, so "can lose" already leaves it out.

Index: availability | a witness that could not vote stayed in the panel, and the next loss stopped writes
