# Datasets, and the packages of the store

**The problem.** The store was 79 files in one package. Five types embedded the whole server, and one type with 80 methods was the database, its checkpoints and its salvage at once.
Settled ids had their own code in 22 of those files. Postings were about to need the same again, twice: for their blocks and for the index of statements.

## One interface for a kind of data

| option | what it would take | verdict |
|---|---|---|
| A dataset has its own way in: a field in the log's message, and methods to apply, log, send, digest, export and restore it | each dataset writes a buffer for reads at an exact position, a redo format, a stream format and a backup format | not built. It was the first plan, and it moves the special cases into each dataset without removing any |
| **A dataset's records are ordinary effects, and differ only in where they are written** | an archive with `Append`, `Seal`, `Walk` and `Find`, and some housekeeping | chosen. It is what settled ids already did |
| Everything in Pebble | nothing | lost [earlier](id-storage.md), on the bytes that it writes |

So [the interface](../internal/store/dataset/dataset.go) has no method for sending, digests, export or restore. Those all go through `Walk` and `Append`, and the MVCC buffer and the redo log do not know that datasets exist.
A transfer has one phase for each dataset, and skips those that are empty. An empty dataset has no manifest either, so release 1.1.0 never meets one that it does not know.

**What is still special about ids.** An open hold is in Pebble and becomes a settled id, so the writer may have to delete it there. And the archive of ids may have a record twice, so digests and backups count each once.

**Two wrong guesses.**

- We assumed that every archive numbers its blocks in the order of the appends. The archives of postings number them by their contents, so a record can land behind a transfer's cursor. The list of datasets now marks those, and their records in memory are sent first.
- We took a missing manifest to mean an empty dataset. But Pebble must search every table to say that a key is missing. So as soon as there was a second dataset, a database that had lost one old table could not be salvaged.
  `TestCopiesThatAreDamagedInOnePartitionArePatchedTogether` caught that. Writing an empty manifest would not have helped a database that was damaged under 1.1.0. The partition state, which every sealed batch has, now lists the datasets that have a manifest.

## The split

The parts first got types of their own inside the one package, where the compiler and the tests could check each step. The renames and the move were then made from the type checker's results, in separate commits.

| package | files | what it sees of the server |
|---|---|---|
| `store` | 23 | it is the server |
| `repair` | 5 | one function, which opens the database again |
| `transfer` | 12 | two interfaces, of five and three methods |
| `checkpoint` | 9 | an interface of four methods |
| `db` | 36 | nothing. It sees its redo log through three methods |

**Most tests stayed in package `store`.** They start several stores and a log, and then reach into one part. An `export_test.go` serves only the tests of its own directory, so `db` and `checkpoint` each have a `whitebox.go`, and export some constants that only those tests use.

**Speed.** The benchmarks of `store/db` ran alternately at 527025dd and at 1195b2a0, which also has the two datasets of postings and the assertions. They had four cores of a machine whose other 28 were busy, so differences under about 15% mean nothing.

| median (range) | runs | before | after |
|---|---|---|---|
| `Apply`, 30000x, µs an entry | 3 | 223 (196 to 226) | 213 (206 to 223) |
| `Fetch/accounts`, µs for 200 keys | 10 | 11.0 (9.6 to 15.1) | 12.3 (10.1 to 14.6) |
| `Fetch/absent ids`, µs for 200 keys | 10 | 15.2 (12.7 to 17.8) | 15.9 (12.4 to 19.4) |
| `LayerAdd`, ns | 4 | 57 (53 to 60) | 64 (55 to 72) |
| `Peak`, paced writes, ns of CPU a key | 3 | 1,266 (1,209 to 1,449) | 1,388 (1,120 to 1,485) |
| `Peak`, reads | 3 | 203 (174 to 260) | 189 (188 to 224) |
| `Peak`, catching up | 3 | 1,227 (1,101 to 1,255) | 1,045 (966 to 1,310) |

`Peak` ran with `-accounts 2000000 -seconds 5 -memory 1024`. A fetch makes as many allocations as before.
Four of the medians are 5 to 12% worse, including that of `LayerAdd`, whose code has not changed. So the short benchmarks ran again, 30 times each with `-cpu 1 -benchtime 50ms`.
Before and after, the medians were 44.1 and 41.6 µs for accounts, 51.6 and 53.1 µs for absent ids, and 73 and 67 ns for `LayerAdd`.

## Assertions between the log and the store

A store [checks each message](../internal/store/apply.go): the entries follow each other, their terms do not fall, and their effects belong to the partitions that the message names.
The last matters most. A log that placed keys differently would leave out effects without any other sign, and the store would serve outdated balances. The check costs a hash, so it looks at one effect in 16, and at least one of each entry.

A message that fails is refused and logged. A panic would let one bad message stop a store, and a store that only falls behind is soon not asked.
The database does panic at its own mistakes: a segment written out of order, or a partition in two states.

The log's times and its count of writes are not checked. The store already takes the larger of the old and the new, and we did not prove that no recovery can make them fall.

## What the store assumes of Pebble

Each row was checked against the source of Pebble 2.1.7. [Four other mismatches](bug-unreadable-store-file.md) had been fixed before.

| assumption | what we found | now |
|---|---|---|
| The checksum scan tests the disk | It read cached pages. In a test, none of 2 MiB came from the disk | It reads with `O_DIRECT` where Linux allows that. Dropping the files from the cache first would have been simpler, but would evict what clients read. `TestTheChecksumScanReadsTheDiskUnderCachedFiles` |
| Deleting OPTIONS skips nothing that matters | Pebble compares the comparer, the merger and the log's directories with it. The comparer is in the MANIFEST too, and the store uses neither of the others | `TestAnotherComparerIsRefusedWithoutTheOptionsFile` |
| The names of markers, and the category of a compaction's writes | Both are private, and there is no public way to get them | Tests fail if either changes |
| Pebble keeps data only in tables | True while value separation is off. We had guessed that it makes no write-ahead log either, but it makes an empty one | `TestPebbleKeepsOnlyFilesThatTheChecksKnow` |
| Nothing is durable ahead of the position | An ingested table would be | Ingesting one stops the store: `TestIngestingATableStopsTheStore` |

Direct reads were not tried on a real bad sector, and their effect on the latency of a log on the same disk was not measured.

Index: running it, and changing it | one interface for a kind of data, the split of the store, and the bug that an empty dataset brought
