# Saved sums of ids and postings

A return [compares the old ids](bug-site-votes-before-its-old-ids-are-compared.md) by reading them all at both ends, which would take each of the target's stores 17 core-minutes.
The scrub [remembered its sums](scrub-at-size.md#its-speed), but lost them at every restart and every copied id, and a return did not use them.

## The design

The plan was one sum for each partition and each hour that has ended. We built that for postings and the index of statements, but not for ids.

| option for ids | outcome |
|---|---|
| A sum for each ended hour | A return reads the hour at each end. Two hours of the peak are 4% of the target's ids, and in a benchmark all ids are minutes old. Not built |
| A sum for each file | Files have some ids twice, and a file of 3 GB has to be read whenever a bound falls inside it. Not built |
| A running sum, kept by the writer | It says what the store was given, and not what it has written. Not built |
| Read the ends through the index, as a copy does | One partition's part of the largest run is 128 MB at the target, however few blocks are wanted. Not built |
| **Read each block back a second after it was written, and keep sums for small spans of time** | Chosen |

A span is the ids of one partition that lapse in some seconds, at most about 8,000, with the blocks in which they lie. A question splits the span at each end, for all partitions in one pass, since they share those blocks.

**The hard part is repeats,** because a copy or a compaction writes an id again, and the sum counts it once. A repeat lapses in the same second as its original.
The log and a copy each bring ids in the order of those seconds, so a span needs to keep only the hashes of its newest second. Any id that falls inside a span makes that void, and it is read again.
So the sums of ids are a function of the files alone. No code for copies, compactions or eras has to report anything, and none can forget to.

Postings have numbers, so their sums say "up to this number". A digest extends them, and saves its place every 16,384 records. An attempt that is cut short by a new leader or a restart is therefore not lost.

Both kinds reach Pebble only in the batch that has the archives' manifests. Checkpoints and an heir thereby get sums that fit their files. No message has changed.

## What a return reads

    go test ./internal/store -v -run WhatAReturnReads -ids-per-day 100000

Two stores in simulation, with 256 partitions, have 35 days of ids. One misses 1,000, and both have just been started. Each column is one run of `d70da344`.

| MB of the files of ids | 350,000 ids | 3.5 million |
|---|---|---|
| stored | 28.4 | 240.7 |
| read by the source | 1.2 | 1.8 |
| read by the receiver, with its starts | 1.2 | 2.0 |
| **read by the receiver's check against the checksums** | **28.3** | **240.6** |

About 1 MB at the source is the missed ids, whose blocks are read once for each partition. So comparing and copying read 0.8% at the larger size, and hardly grow.

**The whole return still grows with what is stored, and misses the gate of 1%.** The receiver checks every old file before it serves. That took 0.37 core-seconds for each GB, at 0.9 GB/s with one reader, which makes 4 core-minutes and up to 11 minutes at the target.
We kept it, because the manual promises it. The alternative is to check only what the checksum scan would have read during the absence, as for a store that never left. That is a weaker promise, and was not built.
Every start also reads the whole index of ids, a ninth of their size, to make its filters. The table leaves that out.

On real processes, with 8 million accounts and 1.8 million old writes (`bench/store -phases return -scale 0.4 -duration 120s`, on eight shared cores), the source's profile had:

| core-seconds | before | `d70da344` | with small spans |
|---|---|---|---|
| comparing old ids | 1.62; 1.51 | 0.99 | 0.04 |
| the whole return | 14.1; 15.2 | 15.1 | 12.7 |

The rest is comparing accounts and sending what was missed. A return in each direction beside the real release 1.3.0, at a scale of 0.06, found all sums equal.

## What the scrub costs

    go test ./internal/store/digest -run xxx -bench Pass -benchtime 1x -accounts 40000000 -payments 4000000

| core-seconds for a pass, with 4 million payments | 4 million accounts | 40 million |
|---|---|---|
| before any payment | 0.93 | 10.1 |
| the first after them | 1.75 | 11.2 |
| after a tenth more | 1.20 | 9.1 |
| reading everything | 3.46 | 10.9 |

Each is one run on a busy virtual Xeon, with the files in the kernel's cache. An earlier build on a busier machine took 1.3 to 2.1 times as long.
An account with its opening balance costs 0.25 µs, of which the two hashes are about a quarter. The rest is merging its runs and passing it through the walk's layers, which we left alone.
A payment's postings and entries cost 0.2 µs, once a week.

The scrub works for a fixed share of the time, so a cheaper record shortens a pass but does not lower its cost for each write. We lowered that share from 5% to 2%. A second look keeps 5%, and so does a pass after six hours, for the sake of stores with hundreds of GB of plain keys.

These are a follower's core-seconds in `bench/store -phases peak`, from its profile, with both builds side by side. Each pair is one run. The scrub begins after a minute.

| | scale 0.4 for 200 s: before | before the last two fixes | scale 0.1 for 100 s: before | `3d604bec` |
|---|---|---|---|---|
| the scrub | 6.75 | 2.48 | 2.14 | 0.95 |
| the checksum scan, which no longer copies what it reads | 0.92 | 0.60 | 0.08 | 0.05 |
| summing new ids | | 2.65 | | 0.22 |
| in all | 7.67 | 5.73 | 2.22 | 1.22 |

The last commit cut the summing from 0.60 to 0.22 core-seconds at the smaller scale, which is 0.29 µs a write. We did not run it at a larger one.
At the full 75,000 writes a second, that makes about 0.6 µs a write while a pass runs, where it was 0.9, and 0.35 between passes (estimated). Summing ids is a new cost between passes, but each pass used to pay more for the same ids.
We did not isolate the scrub's effect on reads.

**At the target, by extrapolation,** a store has 81 million accounts and 3.1 billion payments.

| | work | lasts |
|---|---|---|
| an ordinary pass: accounts, six hours of payments, and a 28th of the old ones | 50 to 100 core-seconds | 40 to 80 minutes |
| the first pass after an upgrade or a copy | 11 core-minutes, or 30 minutes with the waits for the disk | 7 to 14 h |
| the first reading of the ids, at a quarter of a core | 10 core-minutes | 40 minutes |

A day has room for 61 minutes of work. We did not run a store of that size, or one whose files are ten times its memory.
A step's reading of accounts is not saved, and takes about 30 s there, so a leader must last that long for a pass to advance.

## What failed

- **A span that had been read again was void a second later, for ever.** It had lost the hashes of its newest second, so the next id of that second might have been a repeat. Under load this cost 4 µs a write, and no site returned in `bench/peak`, because the questions waited behind it.
  Every test passed, since the answers were right, and our own benchmark let the site return after the load had ended. Two other runs found it. A test now counts the records read after a restart and a rotation, and a question interrupts any work in the background.
- **Spans of 8,192 ids were too large for a young store.** With 256 partitions, one span of each held 2 million of its 3 million ids, and the first return was no cheaper than before. Spans now begin at 128 ids and grow.
- **The rotation took a step every minute,** which suits the target, but read a small store again and again. It now waits for as large a share of the week as it has read.
- **Spans were saved by the hour.** Encoding the current hour again every second took a third of the sums' CPU, and a Go map for the repeats a fifth. Each span now has its own record.
- **A test passed without comparing anything,** because its two halves ran in parallel after it had ended.

**An older bug came to light.** A source used to find its own bad block at once, by comparing ids. Now it may find it halfway through a peer's catch-up, and then begins its own rebuild, for which it needs its previous database.
But the peer offered an old position, so the source began anew every few surveys, before it had read that database through. Neither store ever served. A rebuild now begins anew only if that takes it further back.
`TestACatchUpOutlivesDamageAtASourceThatHadNotFlushedAsFar` fails without that.

## Tests

A model runs the sums against a whole reading, through copies, repeats, compactions that lose an id, drops and crashes. A store's power is cut before each of about 130 writes, and ids are planted wrong or missing at both ends of the retention and in its middle.
Records are also changed under a right checksum, which the rotation and a whole reading must each find. We planted 32 faults in the rules. Six survived at first, of which four concerned a view that is older than the sums. Each now fails a test.
