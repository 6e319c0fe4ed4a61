# How accounts are stored

[A later table](one-table.md) has replaced this cache.

At peak each of ten stores holds 20 million accounts and applies 130,000 writes a second to them. Two of them also answer
half a million reads a second each, and after a failover any other two must. All ten have about eleven cores between them.

`BenchmarkPeak` is one such store without ids. Its figures are the CPU time of the whole process for one key:

    go test ./internal/store/db -run - -bench Peak -benchtime 1x [-accounts N -memory MiB -seconds N]

**Every figure here is from one run on a shared 32-core Xeon, at load averages of 10 to 70.** Trust factors of two, not tenths.

| | at first (`50a8e11`) | now |
|---|---|---|
| a read | 18 µs, with compactions going on | 0.3 to 1 µs |
| a write, at the pace of the peak | 10.1 µs | 3.8 µs |
| bytes to disk for a write | 181 | 39 to 50 |
| writes applied a second when catching up | 1.8 million | 1.2 to 1.9 million |

## Reads: a cache that the applier keeps current

- *A larger block cache.* Still a seek for each key, and cold wherever nobody reads. Not built.
- *A Go map.* Twenty million entries for the collector to walk, and no hard bound. Not built.
- *A table behind the window, mirroring Pebble.* Each read would first try eight layers. Not built.
- *A table in front of the window.* Chosen: `internal/store/cache`. It lies outside Go's heap, in buckets
  of 512 bytes that hold up to 20 records. They were [later made four times as large](bug-return-at-the-peak.md#a-third-attempt-the-sources-reads).

It has one version of each record, and reads name a position. So a bucket remembers the index of its last write, and a reader from
before that goes the old way, through the layers. A second index, of the last write that the bucket may have lost, tells whether a value
found in Pebble is still fit to be cached. A bucket also knows if it ever left a record out, so once warm it can prove an account absent.

The table doubles, shard by shard, so a small database takes little memory. When it is full, a bucket evicts by second chance.
After a start or a copy it is filled in the background, accounts first. Nothing of it is on disk.

Mistakes:
- Eviction first cleared the marks of use only when most were set. Old favourites then stayed for good, which a test showed.
- One bit for "left something out" was inherited at each doubling, so a few large values early on spoiled most proofs of absence.
  There are now eight, by hash. A database with many large values still loses the proofs, and asks Pebble.
- The first shard to double touched all the new memory. Fetches waited up to 366 ms while 4 million accounts were being opened.
  With the memory made ready in the background, the worst was 46 ms.

Of twelve faults planted in the cache and its use, the tests caught ten. The other two now have tests.

## Writes: compact seldom

We expected reads to be the larger cost. They were not: with the cache in (`a862510`) a write still took 11 µs, which is 15 cores in all,
and half of the profile was compaction. Keys are random, so each merge rewrites the whole level below, and Pebble merged after every second flush.
Once reads come from the cache, sorted runs may pile up. Six minutes of writes, played at three times the speed:

| runs before a merge | flush by time | other | µs a write | bytes to disk |
|---|---|---|---|---|
| 8 | 15 s | | 4.1 | 44 |
| **12** | 15 s | | 3.8 | 39 |
| 16 | 10 s | | 3.0 | 34 |
| 12 | 15 s | blocks of 16 KiB | 3.6 | 39 |
| 12 | 15 s | tables by rows, not columns | 3.2 | 30 |

These were settings tried on `5375ed9`, whose layers are also cheaper to fill and sort. A run holds only two or three merges, so where it
happens to end matters. We took 12, since every run costs a read that misses the cache. Larger blocks would cost that read too. Tables
by rows are an older format, whose footer has no checksum.

- A large database flushes by time every 30 s, not 5, because a merge costs the same however little the flushes brought. At peak the memtable fills first.
- All stores take the same writes, so they would merge at the same moment. A compaction rests for two thirds of the time unless runs pile up,
  and memtables differ a little in size. We did not measure these two by themselves.

What is left of a write: 0.7 µs in the memtable, 0.4 to flush, 1 to compact, 0.3 to sort, and 0.2 each for the layer and the cache.
Set aside by reasoning: *ingesting tables* saves the first, but needs 15 s of layers in memory and in the path of every read of an id.
*Writing back from the cache* merges few writes, as most accounts are not written twice in minutes, and needs a journal of its own.

## Data far beyond memory

With 256 MiB the cache holds about a sixth of the accounts. A read then took 70 to 82 µs, whether merges were eager or not. Most of it was reading Bloom
filters again: Pebble loads a table's filter whole, and they no longer fitted. Without filters in the last level, and with a little more of the budget for
Pebble, it took 18 µs. Smaller tables did not help then (21 µs). The price is one block for a key that is absent. A write costs 4.3 µs there.

## Memory

Of `store_memory`, 5/16 go to the cache, 4/16 to Pebble, 3/16 to ids and 4/16 to Go's heap, as its soft limit (at least 96 MiB).
That was not enough: a store with 256 MiB grew to 531. The rest was glibc's, which kept what Pebble freed in an arena for each thread.
A fixed threshold for `mmap` gave 371 MiB, and two arenas as well gave 244. With 3 GiB and 20 million accounts a store took 1.7 GiB.
These runs had no ids and no network.

## The whole cluster

    DURING="40 kill sea; 100 start sea; 145 isolate chi" bench/measure --accounts 40000000 --writes 150000 --reads 600000 --duration 160s

| | |
|---|---|
| opening 40 million accounts | 108 s |
| the stores, over the run | 8.5 cores, 15.7 GiB, 117 MB/s to disk with ids |
| a site that was away for 60 s | 10 million writes behind, level after 27 s, which is 3.5 times the peak; voting after about 32 s |
| the others meanwhile | the p99 of writes in each second was 100 to 233 ms, against about 95 before: **often over the aim** of the floor plus 50 |
| the leader's site cut off | no wait over 1.6 s; reads were normal in the fourth second, writes in about the seventh |

Opening first ran at 105,000 accounts a second, with most cores idle. That was not the stores. After one wide `BALANCE` the gateway expected each
`OPEN` to have as large a reply, and a few hundred filled its window. Now it runs at 370,000 to 430,000.

We suspected flushes and compactions of the slow tail of writes. But a probe that synced 4 KiB every 2 ms on the same disk, at peak with
4 million accounts, saw a p99 of 2.7 ms and nothing over 12 ms, and no fetch took a store more than 8 ms in the steady state of another such run.
The tail shrank when the leader's executor got cheaper. Why writes are slower while a site catches up is not known: it happens, less, when only its stores do.

Index: on disk | a cache for reads, and compacting seldom
