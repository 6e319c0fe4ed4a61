# A log stopped when another program filled its disk

**How it showed.** An independent review filled the disks of all five logs to the last byte from outside. Four stopped, and reads stopped with them, until somebody started them again. Nothing was lost.

**The cause.** A failed write was final for a log. And it cannot merely stop writing: even an idle leader appends entries that carry the time, and an election must be written down too.

**The fix** is in [room.go](../internal/wal/room.go), and needs no format.

- A file is grown with zeros before a record goes into it. So a full disk refuses only those, the log is as it was, and it can wait and try again. A file system that copies on write can refuse the record itself, which is then written again, whole and to the same place. A failed sync is still final. So is a disk that keeps refusing what it claims to have room for.
- A log keeps two reserves of 2 MiB, written beforehand, which no other program can take. It moves into those, and trims what its stores have flushed to make new ones.
- It tells the voting core that it is full. So it is voted out, or hands the lead on, if another voter has room. If none has, writes are refused with the reason, and deletions go on.
- If the stores share the disk they flush nothing, and the reserves run out. The leader then appends nothing, not even the time, and half a reserve is left for elections. Reads go on, but for those that meet a key or hold which is due by then: they need an entry, and are refused.
- A leader whose disk has stalled no longer resigns if every voter's log is full, since no election could be written down.

**Tests.** `TestReadsGoOnWhenAnotherProgramFillsTheLastLogsDisk` was the expected failure. `TestLogsOnFullDisksTakeDeletionsAndResume`, `TestALeaderWhoseDiskIsFullMakesWay` and `TestReadsGoOnWhenTheLogsHaveUsedUpTheirReserves` have the rest, with the story `full_disks_cost_no_leader` and its mutant.
`TestAFullDiskCostsTheLogNothingEvenInACrash` cuts writes short at random, and the power after each.
With real processes, in the story `full-disks` of the check, none of five logs on full disks stopped. At a last site whose log's disk another program kept full, a write was refused, a deletion and a read were served, also after `kill -9` and a start, and writes resumed within a second of there being room.
That start forgets that the disk is full, and takes writes until a file has to grow again.

**The cost.** 4 MiB on each log's disk. A record in a file that was not written beforehand, as the first segment is not, takes one more write to the page cache, and no more syncs; we did not measure that. Writes pause for about a second before a leader with a full disk makes way.
A full disk costs the log its oldest entries, so a site that is away may need a copy.

**What no log can do.** With no room that can be written, nothing can be deleted, and nobody can be elected if the leader dies.

## The attempt to break it

An independent review put the five logs of a cluster that 1.0.0 had made on a tmpfs each, and filled and freed those at random under a load of writes. With all five full it killed every process, started them on the full disks, killed them again, made room, and started 1.0.0 on the folders.
It did that twice. No process stopped by itself, and each of 3,576 acknowledged keys was there at each step. It did not try ext4, or real power cuts. It read that nothing is acknowledged before its sync, and that only zeros and headers of spares are tried again after one fails.

**It found one hole, by reading.** A new file can take its header and no record, and the log then moves on into a reserve. With two empty segments in a row, a trim could take the last one that had the whole lineage, and a crash just then left 2 of 20 terms. No entry that a store still needed was at stake, only evidence against another history.
A trim now keeps the last segment that has a record. `TestTheLineageOutlastsSegmentsThatStayEmpty` fails without that.

2,000 random seeds of the simulator passed. They never fill a log, so 1,000 more ran with no log having room to grow, and passed too. That change was not kept.
