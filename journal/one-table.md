# One table, and lists for the write-back

[The next entry](direct-reads.md) follows a read's cost further. Every figure here is from a virtual Xeon at load averages of 45 to 65, where all work costs about twice what it does on an idle machine. None is from the peak at its full size.

## The problem

With [accounts in sorted files](accounts-leave-pebble.md), a store spent 6.8 µs on a write and 2.7 on a read. We profiled it at 35% of its size, with 7 million accounts and 35% of its memory, for 108 s.

- Each write went through two hash tables: the cache when it was applied, and the write-back table two seconds later. Those took 0.49 and 0.72 µs of a follower's 8.5.
- The cache missed while it still had room. Its buckets of 2 KiB overflowed by chance, and it took a value of over 149 bytes only once that had been read. Searches of the disk took 15% of what the leader's store used beyond a follower's.

## The options

The plan was one table that answers reads and is also written back. We worked through three forms, and built the last.

| form | why not, or why |
|---|---|
| The table is in front of the MVCC buffer, and has dirty marks. | A write-back needs all records as of one earlier position, and a backup's view lasts for hours. So each overwrite must save the old version, and each write-back must gather records from all over the table. That is as much work as an append and a sort. Dirty records could not be evicted either. Not built. |
| The table is behind the buffer. | Each read would first have to be denied by eight segments. Long views would need copies of whatever is evicted or overwritten. Not built. |
| **The table stays in front, and changes are appended to lists.** | A write searches one table. A snapshot of a list is its length, so the old table's generations and locks are gone. Nothing is written from the table, so a flipped bit in it cannot become permanent. |

So there are still two structures, but only one is searched for a write. A list gets a hash index when somebody looks for a key in it, which on a follower happens only for holds that come due.

## The table

A page of 64 KiB has slots of 4 bytes and about 1,700 accounts. A full page splits until the memory is used up, so the table grows without a pause and to any size. An account of 29 bytes takes 38.5.

- **It evicts nothing while the records fit.** Pages differ by 2.4% by chance, where the buckets differed by 15%. The peak's 20 million accounts fill 82% of the table of a store with 3 GiB. Keys are evicted first, down to a sixteenth of a page.
- **A stamp has 14 bits.** The page knows its last write in full, and takes the highest index up to that which fits the stamp. That can only be too high, which costs a miss.
- **A deletion leaves a record for a while.** With only the page's mark of what it has forgotten, any deletion would keep out all that the warming brings to that page.
- **The clock's hand goes by classes of the tag,** and not along the slots. The slots ahead of such a hand would be twice as crowded as the mean, which linear probing cannot take. We saw that before we built it.
- **Values of up to 1,021 bytes enter when they are written.** So a site that takes the lead has them, which ends that part of [a known issue](bug-return-at-the-peak.md).

One kind of read of an account still goes to the files: that at an index just before its newest write, if the buffer has no earlier one. A client hardly ever meets it. The leader's spot checks are such reads, and cost under 2% of a core.
A ring of overwritten values would end that, but would cost every write at every site. We did not build it.

## What it gained

| | before (`34c5a2d5`) | after (`09edd21d`) |
|---|---|---|
| `BenchmarkTransfers`, saturated on 5 million accounts, three alternating runs: µs a transfer | 2.91; 2.72; 3.00 | 2.61; 2.69; 2.97 |
| its peak memory, MiB | 1,943; 1,930; 1,959 | 1,309; 1,301; 1,292 |
| `bench/store` at 35%, side by side, one run: µs a write | 13.5 | 12.1 |
| µs a read | 4.13 | 3.94 |
| the leader's peak memory, of 1,075 MiB | 1,096 | 1,096 |
| a write that evicts, with the making of its key: µs | 0.47 | 0.64 |

**The gain in CPU is small: up to 0.3 µs of a write.** About a third of a write's figure in `bench/store` was a fault in the sums of ids, since mended, so that run shows little. We had expected 0.4 µs.
What remains of the table's 0.45 to 0.6 µs a write is mostly waiting for memory, in three steps that depend on each other: the page's header, the slot and the record.

Beyond memory, we compared `7eeb5574` with release 1.3.0 in one run each of 20 to 25 s, the small ones on three cores and the last on eight. The two are within the noise.
Accounts at ten times memory are not measured. The new build had opened them after 175 s, and 1.3.0 had not within the six minutes that the run was allowed.

| | 1.3.0 | now |
|---|---|---|
| 4 million accounts in 256 MiB: µs a request | 242 | 227 |
| a read's p99, ms | 8.7 | 9.5 |
| keys of twice that memory: µs a request | 240 | 248 |
| a read's p99, ms | 17.9 | 19.0 |
| keys of ten times that memory: µs a request | 121 | 119 |
| a read's p99, ms | 37.7 | 32.8 |

## Busy keys

The old table overwrote in place, and a list keeps every write. A value of 1 MB that is set a hundred times a second would have brought a flush every second. No test showed that; we found it by reading.

| how a version that its own segment replaces is left out | µs a transfer |
|---|---|
| by looking up each version in the segment's hash table | 0.31 to 0.44 |
| **by looking up only those whose hash is among the last 16,000** | **0.04** |

A busy key now takes two records for each segment. Accounts that are written a few times in one flush still take a record each time.

## Smaller changes

- The sort leaves out the bits in which all names agree. Decimal names take 46 ns and not 72, and hexadecimal ones gain nothing.
- Merges of accounts ran at a third of a core until they were done. They now have a rate of 4 MiB/s, which rises with the changes that wait. We have not measured what that does for a log on the same disk.
- A write-back has no rate of its own. It holds the lock that copies and seals need, and [handing its file to the disk in pieces](steady-disk.md) already took a neighbour's p99 from 222 ms to 26 in one run of the benchmark of `store/pace`, where a rate gave 20.
- Each store swept its index of what is due ten times a second, which took 0.3 to 0.6 µs a write at this size. Once a second takes 0.12, since the leader has ended most holds by then.
- The MVCC buffer stays. It feeds the redo log and the archives, and costs 0.3 µs a write.

## The tests

The table runs against a model with seeds, also with readers, the filling and the applier side by side. Of 49 faults that we planted in the table, the lists and the direct reads, three survived at first.
One would have merged different keys of the same length in a write-back: the model's keys had too many lengths. Each now has a test.

`TestDamagedCopiesThatWereSetAsideMakeAWhole` failed in one run of eight, before these changes too. Its flipped bit then fell into the block with the store's own state, which is [a known case](bug-two-damaged-copies.md). It now falls among the records.

Index: speed, in the order of the work | a table that misses nothing while it fits, and lists in place of the write-back table
