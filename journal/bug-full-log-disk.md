# A log stopped when another program filled its disk

## The problem

An independent review filled the disks of all five logs to the last byte. Four stopped, and reads stopped with them until somebody started them again. Nothing was lost.
A failed write was final for a log, and even an idle leader writes entries that carry the time.

## The options

| design | on a full disk | cost |
|---|---|---|
| A file to delete, as a store has. Not built | The other program takes that room too | |
| Two reserves that are written beforehand, in which the log goes round. Built in commit cd3299e | Deletions and elections go on while the stores can flush. After that it waits | 4 MiB of disk, about 240 lines in `wal` and more in the leader, an extra write for each record in a new file, and the log's oldest entries |
| **Wait for room** | Writes are refused, and reads go on | About 90 lines |

The reserves needed the waiting too, for when they ran out. What they add is deletions, which free no room on a disk that another program has filled. So we kept only the waiting.

## The fix

A write that gets ENOSPC is repeated every 100 ms, with the same bytes at the same place. That is safe because [no block with acknowledged data is written](bug-torn-block.md), so a failed attempt is at most a tear.
A log also opens on a full disk. Trimming goes on meanwhile, and deletes segments instead of keeping them as spares.

The log tells the voting core that it is full, so its site is voted out or hands the lead on. If every voter is full, the leader does not resign over its stalled disk, since no election could be recorded. It refuses writes with the reason, and serves reads.

## What remains

- A sync that fails with ENOSPC still stops the process, since nobody knows what it has written. So does a disk that keeps refusing a write while it claims to have room.
- While all voters' disks are full, nobody can be elected if the leader dies, and a read of a key whose deadline has come is refused, because that needs an entry.

## Tests

`TestReadsGoOnWhenAnotherProgramFillsTheLastLogsDisk` was the expected failure. `TestLogsOnFullDisksGoOnOnceThereIsRoom` and the story `full_disks_cost_no_leader` cover several sites.
`TestAFullDiskCostsTheLogNothingEvenInACrash` cuts writes short at random, and cuts the power after each.

Index: the last copy | a log stopped, and reads with it, if another program filled its disk
