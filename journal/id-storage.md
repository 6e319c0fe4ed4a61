# How ids are stored and proved new

Every transfer proves that its random 128-bit id is new, and then five copies keep it for a day: 13 billion ids at peak, or
800 million in each of a site's 16 stores. Two designs were built and measured. The archive won.

## The two designs
**Pebble as it comes** (last in `94dec73`). An id is a record like any other: a random-key write and an entry in the index of
what is due; a day later a nomination, a logged delete and two tombstones. Proving it new is a lookup through Pebble's filters.

**The archive** (`internal/store/ids`, since `deb3d1c`). Settled ids are appended to 4 KiB blocks and never moved, in files that are
deleted whole. Only an index of eight bytes an id is sorted: a table in memory for the last million, then runs on disk that merge
eight at a time. Each run has a filter in memory, which is made from the run in whatever size the budget allows. Without one, a run costs one read.

## Figures
    go test ./internal/store/db -run xxx -bench IDs -benchtime 1x -v -ids 50000000 -memory 3072

One store with 3 GiB, fed nothing but ids as fast as it takes them. Times are CPU of the whole process for one id, the window and
all compaction included. A shared 32-core machine at a load of 30 to 60, four cores, files in the kernel's cache, one run each.
An id and its record are 38 bytes. The archive's figures (`782e6b9`) also include a faster table in the window, which both designs would use.

| ids stored | design | store, µs | bytes written | prove new, µs | replay, µs | on disk, GiB |
|---|---|---|---|---|---|---|
| 5M | Pebble | 6.7 | 190 | 0.9 | 5.9 | 0.3 |
| 20M | Pebble | 6.8 | 237 | 2.4 | 14.8 | 1.3 |
| 50M | Pebble | 8.5 | 369 | 2.3 | 15.7 | 3.3 |
| 50M, as many expiring as coming | Pebble | **44.4** | **1,395** | 3.1 | 15.3 | 3.6 |
| 5M | archive | 1.6 | 48 | 0.4 | 4.6 | 0.2 |
| 20M | archive | 0.7 | 55 | 1.3 | 5.6 | 0.9 |
| 50M | archive | 0.7 | 57 | 0.7 | 6.6 | 2.3 |
| 50M, expiring | archive | **0.7** | **56** | 1.0 | 7.6 | 2.3 |
| 200M | archive | 0.7 | 63 | 1.0 | 8.1 | 9.2 |
| 200M, expiring | archive | 0.8 | 71 | 1.1 | 7.9 | 9.7 |

Expiry decides it, and no five-minute run with a retention of a day would have shown that. Pebble's row plays the sweep in the store
alone; the leader's fetch and the logged deletes would come on top. After `2c461b9` proving an id new took 0.5 to 0.6 µs at 16M to 40M.

The whole demo at 50,000 writes/s and 10,000 reads/s on a million accounts (`bench/measure`, 40 s, nothing expiring, one run each):

| | cores of all stores | MB/s that they write | MB/s on the links |
|---|---|---|---|
| Pebble, `94dec73` | 6.0 | 77 | 27.6 |
| archive, `deb3d1c` | 4.8 | 33 | 26.4 |

## When the ids outgrow the memory
Whole filters take two bytes an id, and get a tenth of `store_memory`: 3 GiB is enough for 150 million ids, and 800 million want 16 GiB.
Past that the largest runs' filters shrink, memory stays put, and proving an id new costs reads. The archive alone, with 50M ids
(`go test ./internal/store/ids -run xxx -bench Archive -benchtime 1x -v -memory N`), in µs an id. Cold is wall time with the kernel's cache dropped; the rest is CPU.

| budget | used | runs | store | amplification | new | replay | copy | cold new | cold replay | cold copy |
|---|---|---|---|---|---|---|---|---|---|---|
| 540 MiB | 110 MiB | 12 | 0.28 | 1.50 | 0.46 | 6.7 | 0.17 | 13 | 64 | 0.39 |
| 12 MiB, about a bit an id | 7 MiB | 21 | 0.59 | 1.94 | 8.2 | 13.5 | 0.10 | 48 | 61 | 0.27 |
| the same, reads not announced ahead | | | | | 7.0 | 11.1 | 0.09 | 224 | 299 | 1.50 |

Announcing 64 reads at a time to the kernel costs a fifth more where the files are cached, and saves four fifths where they are not. It stays.
Opening took up to 0.8 s, and making the filters again 2 s more, in the background.

## Decisions within it
- **Expiry needs no agreement.** The engine takes a record past its retention for absent, by the log's time. So each copy deletes
  when it likes, and settled ids cause no sweep and no entry. A key then has one live value at most, so nothing is ever overwritten.
- **One commit point.** The archive's manifest is a key in Pebble, in the batch that carries the mark, and the archive is synced first.
  Opening goes back to exactly that manifest. It costs a sync for each layer that has ids. Two marks would save that, but a store could not serve after a crash until it had replayed to the higher. Not built.
- **Open holds stay in Pebble**, so each new id would have had to be looked for there after all. A small filter for each partition says which
  may be there. Counting deletions was rejected, because a replay repeats them; the filter is made anew from Pebble when it is full.
- **Copies.** Each append is ordered by partition and the index is in hash order, so it tells which blocks a partition needs.
  Ids from a transfer that broke off cannot be cleared, so the store does not serve below the position that they came from.

## Wrong guesses
- The first version stored an id in 1.6 µs, most of it outside the archive: ids still went through the layer's sort. In log order it is 0.8.
- Merges at first waited for Pebble's flush. With 128 MiB, proving an id new then took 2.9 µs at 5M ids; merging small runs at once made it 0.4.
- Of 18 faults planted in the code, the tests caught 14. Two survivors changed nothing (each sync is made elsewhere too). The other two now have tests:
  a run that a crash took back being believed later, and an id dropped while a position that needs it could still be read.

## What is weak
- A run speaks of at most 64 GiB of records, about 1.7 billion ids. Beyond that, runs grow in proportion to the ids, not with their logarithm. Nothing above 340M was run.
- With a small budget the index goes through more tiers, and amplification reaches 2 (78 bytes an id, at 50M in 128 MiB).
- Files go oldest first. After a copy, which mixes ages, or after the retention is shortened, lapsed ids keep their disk for up to one retention more.
- A copy being sent pins the filters of the moment when its partition began, beside the budget.

## A store of real size
Filling a store through the log takes a day, so [bench/beyond](../bench/beyond) now builds one directly, oldest id first, at 1.7 million a second. [The capacity page](earlier-capacity-runs.md#a-store-with-its-share-of-the-ids) has the runs, up to 340 million ids.

From reading the code we expected three stalls, and measured before mending any: a fetch that is the last to close a lapsed generation and so waits for the file system to free it; the reads that new ids cost after a start, until
the filters have been made again; and merges, which are not paced. None showed. While 4 GiB lapsed, the worst write took 7 ms. After a crash the store served in under 2 s, and no write waited more than 2.7 s. So nothing was changed.
No merge of the largest tier fell within those runs, and a disk that is slower than these virtual ones will make the filters later.

Index: on disk | an archive for settled ids, against Pebble alone
