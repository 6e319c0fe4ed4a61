# A copy, a return, the scrub and a cold log, on a large past

The figures are single runs of [`bench/prefill/two-sites`](../bench/prefill/two-sites), on 16 cores of a virtual AMD EPYC that ran another benchmark on its other 16. Two sites of one store each took an eighth of the peak, which is one store's share at the target. There was no TLS and no distance, and the files fitted in the kernel's cache. Every balance was right, and a scrub found no difference afterwards.

    bench/prefill/two-sites 2000000 -payments 40000000
    SCRUB=0 bench/prefill/two-sites 200000 -payments 4000000

| a store has | 0.5 GB (`659bda9c`) | 5.5 GB (`1dd6ac7a` before its rebase) |
|---|---|---|
| a whole copy: MB sent, and MB/s from the start of the process | 785; 171 | 7,077; **343** |
| core-seconds of the source and the receiver | 9.0; 7.9 | 61; 58 |
| a write's p99 in the worst second of that, ms | 14 | 28 |
| a return after 30 s: MB sent, and seconds until the store serves | 106; 2.4 | 128; 3.4 |
| core-seconds of the source and the receiver | 3.7; 5.3 | 5.9; 8.8 |
| MB that the source and the receiver read | 338; 787 | 608; **6,212** |

The load's own cost is included, and is about 0.6 cores at the source. A run of `676b9934` at the larger size never began its load, and we do not know why. So there is no run of the old code beside these.

## A whole copy

All of a chunk's work was done under the database's one lock for commits, which [capped a copy near 110 MB/s](returns-after-the-new-store.md#at-full-size).

| option | why not, or why |
|---|---|
| Send sorted files as they are | Only accounts lie in files by partition, and at the target they are 1% of the bytes. Not built |
| Encode each archive's records before taking the lock | The index of statements spends more on its merges than on encoding. Not built |
| **A lock for each archive, and no lock for selecting and encoding accounts** | Chosen |

The log must still win over a chunk. So a chunk is selected again under the lock if a write-back came in between, which happens about once in 30 s. On three cores the change gained nothing, as expected: 700 MB took 6.0 s before and 6.5 after.
A copy costs about 8 core-seconds a GB at each end, so 150 MB/s needs 1.2 spare cores at each.

## A return still reads all that the receiver has stored

Ten times the data cost 1.6 times the CPU and 1.4 times the time. **But the receiver's reading grew eightfold, so the goal is missed.** It checks every old file before it serves, here at 1.6 GB/s or more. That would be about 6 minutes at the target, if the disk is as fast. Both ends also still read every account.

No other design keeps the promise that damage is not inherited, since only reading shows that a file is intact. Voting first and checking afterwards would never serve damage either, and a store that restarts within the log's reach checks nothing. But until the check ends, peers that make room, moves and the operator's questions about which site may stop would all have to distrust that copy. We did not build that.
Each start also still reads the index of ids, in the background.

## The scrub

Beside the load, the first pass had finished 6 of 256 partitions after 45 s, so it would take 27 to 32 minutes for 40 million payments. The store used 0.60 cores, and 0.63 just afterwards with its peer away. A write's p99 stayed under 9 ms.

**Our earlier extrapolation was too low by half.** At 78 times the size, that is 42 to 50 minutes of work, which at 2% and then 5% of a core takes 18 to 20 h, and not 7 to 14. A slow disk would have made it miss the day.
So a pass now takes 20% after 12 h. That makes it about 14 h, and leaves room for three times the work. We did not measure a later pass, which skips the postings that it has summed.

## A cold log

A log could prove no id new until it had loaded all old ones. At the target that takes hours, and their filter of 75 GB would not fit anyway. On separate machines, a cold leader [did not carry the peak](ten-times-memory.md).

| option | why not, or why |
|---|---|
| Save the log's filter | It needs the memory that the target lacks, and a site that returns has missed ids. Not built |
| Load from the stores' index, which is a ninth of the size | It has only 40 bits of each hash. Not built |
| **Each store saves the ceiling of its ids with their sums, and sends it with the first page** | Chosen. An id that rises with time is proved new as soon as the accounts and holds are loaded, however many ids there are |

The saved ceiling never falls, so the log keeps it apart from its own, and uses it only until all ids are loaded. A ceiling that is too low would pay twice. The store therefore reads the blocks that the sums have yet to follow, and takes the sums' ceiling before its view.
`TestTheCeilingOfAllIDsIsTheHighestWhetherOrNotThatHasBeenSummed` fails without that reading, and without the saving. The random histories of the log's memory now have such pages. We did not time this on real processes.

**Random ids gain nothing from it,** and five minutes remain out of reach for them at the target. Pages of ids are now eight times as large, and are read in long runs.
Pages of accounts are sixteen times as large. A follower had needed 5 to 8 minutes for 40 million accounts, or 40 ms a page. That is about the time for which its stores wait for the log's next entries. Each page also sorted its partition's write-back list, which was three quarters of its cost. We did not measure either gain.

Index: replies | 343 MB/s for a whole copy, what a return still reads, the scrub beside load, and ids that are proved new at once
