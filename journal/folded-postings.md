# Postings travel folded, and the redo log keeps them so

## The problem

The redo log took 244 of the 539 bytes that a store wrote for a payment. A log entry has about 70 for a transfer.
Each log expanded that into two accounts, an id, two entries of the statements' index and the block, and the stores logged the expansion.

A posting changes records in three partitions and is kept in a fourth, and a site has up to eight stores. So the entry cannot simply go to each store as it is.

## The choice

The store that keeps an entry's blocks needs their bytes anyway. It gets them whole, and derives its own records with the engine's one function for that.
Any other store gets only its own records, packed: ids as 16 bytes, and no entries of the index, which follow from the accounts. A store with under a quarter of the partitions is always sent the packed form, which is then the smaller.
The redo log keeps the folded bytes and the few explicit effects. It is the old encoding with one tagged field more, so older redo logs need no code of their own, and nothing changes until format 9 is active.

| bytes that a site's stores get for a plain transfer, in entries of 1,000 | 1 store | 2 | 4 | 8 | 64 |
|---|---|---|---|---|---|
| expanded, as in format 8 | about 240 | 240 | 240 | 240 | |
| **folded** | **69** | **120** | **148** | **159** | **163** |
| the whole entry to each store (computed) | 69 | 139 | 278 | 555 | 4,441 |

**`bench/store` has one store at a site, which is the best case.** A site of eight saves a third of its redo log, and not 70%.

| not chosen | why |
|---|---|
| The whole entry to each store | Each would decode, hash and log all of it. |
| Packed records for every store | It would take about 160 bytes at any size of site. A store would spend about 0.25 µs less, and its log more. |
| Cutting blocks into typed parts | It would take about 130 bytes at eight stores (estimated). But each field of a posting would have a second encoding, and a second way to its record. |
| Leaving the blocks out of the redo log, since the archive of postings has them | That would save 55 bytes more. But a store reconstructs any file that was written since a checkpoint from the redo log, and the archive is such a file. So **a block is still written twice,** once to each. |
| Changing the log's resident tables straight from postings | The tables keep records, so the log must still decode, hash and build them. A typed path would save only a copy, and would be a second way from a posting to a balance. |

So a log still expands each entry once, for its memory and for the packed forms. It no longer encodes and sends the expansion.

The commit "Send postings to the stores folded, and log them as they arrive" (`9dd01965`) has the earlier path beside the new one. Its test compared 906,052 effects, in both formats and for one to eight stores, and found no difference. The next commit removed it.

## Measurements

The benchmark's mixed cluster ran in the old build's format, so it could not show this. Each build now has a cluster of its own, and both get the same load at the same time.

Each row is one such run, of two builds that differ by that step alone: 4 million accounts, 50,000 writes and 20,000 reads a second, for 72 s, on eight cores of an overloaded virtual Xeon.
The rates were edited into a copy of the benchmark. Only figures in one row can be compared, and a difference of a few percent is noise. Every answer and balance was right.

| step, at a follower | the store's µs for a write | its log's µs | the redo log's bytes | all the store's bytes |
|---|---|---|---|---|
| folded postings | 5.47 to 5.52 | 6.32 to 5.98 | **245 to 104** | **521 to 373** |
| a lazy feed beside the log's checks, and no allocation for each entry | 6.59 to 6.15 | 6.55 to 6.16 | 104 | 386 to 390 |
| versions and effects filled in place | 8.23 to 8.16 | 7.18 to 7.28 | 104 | 354 to 352 |

In the last row's profiles, unfolding and adding to the buffer fell from 1.25 to 1.11 µs. The writer's tick was also doubled to that of the other loops, which was not measured by itself.

## What is left on this path

In the last row's profile, a write costs the follower's store about 0.75 µs to unfold, 0.35 to add to the buffer, 0.1 in the redo log, and 0.5 in timers and the scheduler.
No line of the unfolding stands out any more. The entries of the statements' index are two fifths of the buffer's versions, and a plain list of them might save 0.2 µs (estimated). That was not built.

## Wrong guesses

- **"A store that gets a third of the bytes uses less CPU."** It used the same. Deriving the records costs it 0.4 µs in a benchmark and about 0.7 at the real pace, which is all that the sockets, the decoding and the redo log gave back.
- **"Expanding costs a log over 1 µs."** That is so at saturation. At the peak's pace nearly all of a follower's log is spent for each entry, on its sync, its messages and its wake-ups, and the expansion was about 2% of its profile.
- **"A follower's store is fed every 40 ms."** The log checks each id that its filter seems to have, about 30 a second. Those checks ran ahead of the store, which then asked to be fed at once. They were marked as heavy to prevent just that, and one of the two places that ask did not look at the mark.
- **The whole form first had the entry's header too.** An entry at the peak has only a few dozen postings, so its allocations counted for more than we thought.

## The redo log no longer waits for a write-back

One goroutine wrote the redo log and did the write-backs. Once those synced the files of accounts, an independent test on a disk with syncs of 100 ms saw the redo log stand still for 1.4 s, and a forced recovery lost 3.3 s.

The redo log now has a goroutine of its own, which *seals* each segment of the buffer when it is 2 s old. The writer takes only sealed segments that have been synced.
Logging each segment as soon as it is closed would lose less. But a flush must end where a run of the redo log does, and a store whose log is away stops its buffer at any index of the last 2 s.
For the same reason, a recovery to an index that is sealed and still readable goes through a checkpoint.

On the same disk, its longest pause is now 0.29 to 0.36 s, and two recoveries lost 1.97 and 2.00 s. A sync for each segment remains, so a disk whose syncs take over 250 ms still falls behind.

## Tests

A seeded test cuts the power at every write of the redo log, for a store of one, two and eight, and compares each entry with a naive twin. After some cuts it also builds the database and compares every record.
Of 12 planted faults, the new tests caught 11. The other accepts a torn run beyond the last flush, which an older test is for.
