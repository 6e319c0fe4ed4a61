# Copies give way to payments

## The problem

`bench/peak` [failed one run of three](returns-after-the-new-store.md#with-the-windows-one-run-of-three-failed), on a busy host. We ran it twice more at `1dd6ac7a` before its rebase, on a virtual AMD EPYC with 32 cores, and sampled every process's time on a core and in the kernel's run queue. The host took up to 12 of the cores away, and both runs failed.
In the second, which also took profiles, 4.0 million writes waited over 2 s, and up to 62 s. Every balance was right. The first one's verdict was lost to a mistake in our script.

| the second run, by seconds of the return | 1 to 11 | 11 to 21 | 21 to 31 | 31 to 41 | 41 to 51 | 51 to 61 |
|---|---|---|---|---|---|---|
| cores of the returning stores | 6.2 | 7.6 | 6.9 | 10.6 | 9.4 | 10.1 |
| cores that the host took | 0.1 | 3.4 | 5.3 | 4.2 | 5.3 | 5.2 |
| cores of the leader's log | 2.2 | 1.9 | 1.9 | 1.6 | 1.7 | 1.6 |
| its threads' wait for a core, % of their time on one | 59 | 155 | 157 | 226 | 200 | 222 |
| a write's p99 over the floor, s | 0.16 | 0.17 | 0.19 | 0.39 | 4.3 | 20 |

**The backlog began when the second site began to supply the others.** A store that the leader did not read from had no limit at all, so the copies' threads outnumbered the leader's, and the kernel shared the cores by threads. No copy knew that payments were late.

## The options

| a source goes by | why not, or why |
|---|---|
| A fixed share of its cores | [Earlier attempts](bug-return-at-the-peak.md) tried a quarter and a half. Any share is too much on a busy host, or too little on a machine of its own |
| A low priority for its threads | They hold locks that reads need, and the collector stops the world for them. Not built |
| Its own wait in the run queue | It was 45 to 60% in healthy runs here, and over 100% on a smaller machine, so no threshold fits both. It also misses a shared disk. Not built |
| The leader's queue | It misses a gateway that lacks cores. Not built |
| **Whether writes are late at any gateway** | Chosen. It is the figure that matters, whatever the cause |

Writes are late if a quarter of those since the last greeting, and at least ten, waited 250 ms more than the round trip. Gateways greet every log ten times a second, and each log tells its own stores.
A source then falls back to half a core, and takes another half each second. A follower that loads its memory rests longer too. In format 8 nothing gives way, since release 1.3.0 does not know the fields.

**The cost** is that an overload which no copy has caused, such as a bulk load, also slows a return. We did not measure a copy beside one.

## At full size

These are three runs of `659bda9c`, before its last rebase, with default settings. Every balance was right, and all three passed.

| seconds that the CPUs waited for their host | 10 | 9 | 463 |
|---|---|---|---|
| writes and reads that waited over 2 s | 0 | 0 | 0 |
| the slowest write, s | 1.0 | 0.8 | 1.6 |
| a write's p99 over the floor in the worst 10 s of the return, ms | 811 | 456 | 1,414 |
| seconds of the return in which the last site's store gave way | 12 | 7 | 17 |
| seconds until two sites voted (goal 30) | under 30 | under 30 | 30 to 40 |
| and all five (goal 60) | 88 | 86 | 102 |

The third run lost as many cores as the one that failed above. But this build also has [the fixes to the windows](bug-window-starves.md), so the runs do not show what giving way gains by itself.

## Where a return's time goes

The times are those of each site's first store in the same three runs. The limits are our estimates.

| phase | seconds | limit |
|---|---|---|
| The first store starts, proves its history and links its files | 5; 4; 4 | about 1, for a few round trips |
| It waits for its turn and for the rate to rise, until it has 20 MB | 4; 5; 6 | about 1 |
| It copies 480 to 520 MB, and compares 40 million records | 12; 13; 15 | about 2, with 4 cores at each end |
| Its site serves its probation | 5 | the same, by design |
| The next two sites copy side by side | 33; 44; 35 | about 4 |
| The last site copies | 25; 12; 36 | about 2 |

**The goal of 60 s is missed for want of cores.** All processes use 25 or 26 of the 32, about 17 of them for the load alone, and writes are late at that point. In the profiled run, the ten stores spent 570 core-seconds on the return:

| core-seconds | |
|---|---|
| sources compare ranges, and send ids and postings | 143 and 38 |
| receivers fill their tables, list their ranges and ingest | 91, 75 and 51 |
| the rest of the receivers' streams | 64 |
| merges, sums of ids, and pages for the logs' memories | 37, 36 and 38 |

No function has a tenth of that. With 8 spare cores it is 70 s, so the goal needs about half of the work to go. We see two ways, and built neither. Sending the files of accounts as they are would save the comparison, but doubles the bytes and makes them grow with what is stored. Sums of the opening balances in each run would save about a seventh, but only simply if no account was opened meanwhile.

## Smaller changes, and what failed

- **Giving way made the turn go round.** A site that is supplied slowly counts as having a thin link. In one run at a fifth of the size, on a busy host, the first copy got under way 13 s later than in a run before. The holder is now charged an eighth of that time, and a thin link still shows.
- **Counting late writes by the buckets of a histogram** made the threshold 200 ms in all, which far gateways passed without any backlog.
- **Sums of ids were mended after each partition,** though partitions share blocks. They now wait for the end of the rebuild. At a fifth of the size, rereading took 7.3 core-seconds before and 2.8 afterwards, in one run each.
- **We expected to find one slow function,** such as sketches that are too small. The source hashes about as many records as the receiver.

Index: replies | late writes slow every copy, and why four sites still need 86 s and not 60
