# A torn block took acknowledged entries with it

## The problem

The log started each record on a 512-byte sector. But Linux writes whole pages back, and most drives have physical sectors of 4 KiB, so an append rewrote the block that held up to seven earlier records.
A review found this by reading, and showed it with `TestATornBlockTakesNoSyncedEntry`: after 14 synced entries and one garbled block, the log opened at entry 7 and reported nothing.

Three more writes broke the same rule:

- A segment's first record shared a block with its header, without which the end of the log counts as damaged.
- Each start rewrote the last record, which was usually an acknowledged one.
- Each start of a witness rewrote both of its slots in one write.

## The options

| design | for | against |
|---|---|---|
| Align records to 4 KiB in format 7 | simplest to read | protects nothing until the upgrade is finished, and needs two writers |
| Fill the block with small records that repeat the state | 1.1.0 reads it | a whole filler behind a torn record makes the tear look like damage |
| Write the unfinished block to two places in turn | wastes no room | needs a format, and a second kind of recovery |
| **Pad inside the record** | 1.1.0 reads it, one checksum covers it, and it protects from the first start | wastes room, as aligning does |

Only the last was built. A group ends with two more changes: one adds an entry of zeros, and the next drops it. Every release replays that as an ordinary replacement. A header is padded with spaces after its magic.
If the last segment was written without padding, a start begins a new one.

The rewrite on opening had a purpose: after a kill or a failed sync, only the kernel may have the last record. A start now syncs the file, drops it from the page cache, and then reads it, so it sees only what is on the disk.
We first meant to append a copy of that record. But a group cannot always be replayed twice, since a later change in it may replace the position that its first one follows.
Dropping the cache is advice that Linux follows for clean pages. No test fails a real sync to confirm that, and on macOS the call does nothing.

## The cost

The growth of the leader's log, from one run of each binary. [The capacity page](earlier-capacity-runs.md#how-far-the-log-reaches-back) has the commands.

| writes a second | 1.1.0 | padded | 4 GiB covered | 4 GiB now cover |
|---|---|---|---|---|
| none | 21 kB/s | 168 kB/s | 57 h | 7.1 h |
| 200 | 102 kB/s | 805 kB/s | 11.7 h | 89 min |
| 1,000 | 347 kB/s | 2,060 kB/s | 3.4 h | 35 min |
| 10,000, on saturated cores | 1,228 kB/s | 1,762 kB/s | 58 min | 41 min |

The review had guessed 2 KiB for each sync. That holds only for large records: a small one wastes 3.5 KiB, so a light load pays eightfold.
We did not measure the peak. There the log grows by 20 MB/s in at most about 1,400 syncs a second, which would add up to 13%. A `log_size` that is chosen for the peak therefore still covers longer at any lighter load.
Nothing more crosses the network, and there are no more syncs for each record.

## Tests

`TestNoBlockWithASyncedRecordIsWrittenAgain` watches every write through 20 starts, beginning with a log as 1.1.0 writes it. `TestAStartRewritesTheUnreadableSlotsAndNoOthers` does the same for the witness.
The older tests of damage aimed at a first record at byte 512, and now aim at byte 4,096. Their logs have segments of 64 KiB, so that each still holds 14 records.

The padding also weakened the simulation of the whole cluster, which we had not foreseen. Its logs of 64 KiB had held 128 syncs, and now held 16.
Its short run still passed, but the mutant without the rule "a voter keeps the log for its store that is down" survived a search of 330 s on three cores.
Those logs are now eight times as large, so they hold as many syncs as before, and the 41st schedule catches that mutant. It used to be about one in forty.

Index: the last copy | one torn 4 KiB block took seven synced entries from the log
