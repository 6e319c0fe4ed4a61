# A store keeps its work on the disk steady

[Payments waited for a shared disk](payments-beside-a-slow-store.md). At the peak, the logs' syncs took 100 to 960 ms in bursts of up to 16 s. In those seconds ten stores merged their index of statements together, and the file system discarded up to 740 MB a second. Nobody had shown which of the two did the harm.

## Both do

    go test ./internal/store/pace -run NONE -bench . -benchtime 1x

A log appends and syncs 16 KiB every 2 ms, and a wait counts from when the append was due. Beside it, ten writers make a file of 48 MiB each, and then delete them.
A model ran this twice on a virtual disk with ext4 and `discard`, which other work shared. An idle log's p99 was 2.2 and 2.1 ms.

| the log's wait, ms | p99 | longest |
|---|---|---|
| written at once, and then synced | 214; 216 | 216; 218 |
| written as fast, and handed to the disk in pieces | 17; 20 | 19; 22 |
| in pieces and paced, for 12 s | **3.3; 3.1** | 6.5; 7.7 |
| deleted at once, in the next 6 s | 10; 26 | 67; 72 |
| freed in pieces, four times | **2.6 to 4.4** | 4.5 to 18 |

The first row is the worst case, since the old merges synced every 3 or 4 MB. It shows that a sync waits for whatever the disk was given before it.

## The rules

They are in package `pace` (`665bdf76`). The first two wrap the store's whole file system, so they also cover Pebble, the redo log, postings and checkpoints.

1. **Every file is handed to the disk after each 512 KiB,** once the piece before has been written. On ext4 that is `sync_file_range`, which commits no journal. It replaced the syncs that the archives and merges made for this purpose, each by a rule of its own. Elsewhere Pebble's `SyncTo` falls back to `fdatasync`, which we have not measured.
2. **A deleted file loses its name at once, and its blocks gradually.** The store keeps it open, and truncates it twenty times a second.
3. **A merge reads 4 MiB a second,** and 32 times as much for each whole merge that waits behind it. So it matches any inflow, such as a copy's, without being told the rate.

**Truncating is dangerous,** because a checkpoint may have another name for the file, and a view may still have it open. Counting the store's own handles would have meant wrapping every open file, and would miss an operator's `cp`.
Linux grants a write lease only if no other descriptor exists in any process, so the store asks for one, once the file has no name. On macOS a file is freed at once, and so is any file on a disk that is short of room.
A crash frees whatever waits. On a file system without a journal, a deleted name could come back with a shortened file, but no durable manifest lists such a file.

**A slow merge must not hold up the rest.** One of ids takes up to half an hour now. Meanwhile new runs would have had no filters, and every proof of a new id would have read the disk.
So a merge does the due merges of lower tiers, the filters and the deletions at each of its rests. A second goroutine would have needed a new rule for who may free a run.

**Stores spilled their tables of ids together,** 9 MB each, since all take the same ids. The first table after a start now ends at a random size.

| option, not built | why not |
|---|---|
| Stagger the merges, as the flushes are | One store alone would still write at the disk's full speed. |
| Rest in proportion to the work, as before | That bounds the CPU. The faster merge would have written more in a second than the old one. |
| One budget of bytes for all of a store's writes | The log's own writes would wait behind a merge's. |
| Direct writes | Young runs are read again soon, and need the kernel's cache. |

## On real processes, the result is open

Five sites with ten stores ran on eight cores, without distance, at 40,000 writes a second on 500,000 accounts. Each run took 66 s, in this order, with a synced log like the one above beside it.
The old build is `e21d3d58`, and the new one adds these rules and [the new index](index-of-statements.md). Every answer and balance was right.

| | old | new | old | new |
|---|---|---|---|---|
| that log's p99, ms | 9 | 11 | 2,279 | 6 |
| a write's p99, ms | 77 | 165 | 5,304 | 25 |

The new build lost the first pair and won the second, and **neither counts.** Other tests shared the disk, and the whole CI began at about the third run. The runs were also too short for a large merge.

## What is left

- A flush still writes its accounts and its run of statements as fast as it can, though in pieces. That is the second row of the table, for one store at a time unless the log asks all to flush.
- Pebble's compactions keep their own rests, and the logs delete their segments at once.
- The payments' p99 at the full peak has not been measured with this change.
