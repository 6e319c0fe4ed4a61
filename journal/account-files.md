# Sorted files for accounts

[The next entry](accounts-leave-pebble.md) says how the store uses these files. It keeps a byte for the due time in each value, which the figures here lack.

## The problem

A profile of release 1.3.0 at one store's share of the peak, with 20 million accounts and 75,000 writes a second, showed 11 µs and 620 bytes for a write. Pebble's compactions took 4.05 µs of that and its flushes 0.93, and together they wrote 172 bytes.
Accounts are written at random, so each compaction rewrites the whole level below. It also rewrites the opening balances between them, which never change. A read that missed the cache took about 70 µs.

A review's prototype put accounts into sorted files. It halved the CPU, but saved no bytes, and it had no index, manifest or restart. This is the whole design.

## The design

Each partition is a stack of sorted runs, and the oldest is its image. A write-back adds one run to each partition, all in one file. Pebble stays the commit point, and the manifest shares its batch with the position.
Checksums, salts, links and the rule for deleting a file are those of `store/pagefile`, which the archives use.

- **The manifest says where every run lies.** A directory in each file would be smaller, but one bad page of it would cost every partition. The manifest takes about 20 bytes for each run, which is under 0.1% of a write-back.
- **Runs are not aligned to pages.** Otherwise a small store would write a megabyte for 256 changed accounts. For the same reason small write-backs and small images share files of 4 MiB.
- **Merges roll.** All partitions fill alike, so with a limit for each they would all come due in the same write-back. Instead the fullest are merged whenever the mean is above half the limit. That needs no state, and the partitions spread out by themselves.
- **A second rule bounds the depth** at 24 runs, by merging the newest. It serves a trickle of changes to a large image, opening balances, and the chunks of a copy. A third moves the last runs out of a file that is mostly dead.
- **Memory is bounded.** A merge has 128 KiB for each run. Filters are read when first needed, within a budget. Only every 32nd entry of an index stays in memory.
- **A chunk of a copy is an ordinary run.** The plan was to rank chunks below the log's later runs. But a store that is upgraded in the middle of a copy has the log's writes in Pebble, below every run. So it must leave out of each chunk what the log has overtaken, as it does today, and ranks would only be a second way to do the same.
- **Conversion copies a partition's span from Pebble to the bottom of its stack.** It need not be a merge, since nothing writes to that span any more.

## The roofline

A write-back of 30 s has 1.63 changed accounts for each payment, at 19 bytes each, and 1.3 for the filter. So 33 bytes are the least for a design that writes each changed account once, without compression.
The kernel copies those in about 15 ns. Encoding an entry takes one or two mispredicted branches, or about 15 ns. That makes 40 ns without any merge, and about 120 with merges that read one and a half entries for each.

## Measurements

`BenchmarkAStoresShare` runs 96 write-backs on real files and reports the last 48. Each payment changes two accounts, and a fifth of the payments go to ten merchants. Names are like `customer:1234567`, and values have 13 bytes.
Most rows are an eighth of a store, with partitions of the true size: `-accounts 2500000 -partitions 16 -writes 281250`. Each is one run on one core of a virtual Xeon whose other cores were overloaded, so times vary by 15%. The bytes do not vary.

| policy | bytes a write | merging, ns a write | bytes on disk for an account | runs | a read, µs | a walk, ns an account |
|---|---|---|---|---|---|---|
| a new image after changes of a quarter of its size | 116.5 | 546 | 36 | 1.5 | 3.9 | 51 |
| after its own size | 64.7 | 362 | 45 | 3.2 | 3.8 | 70 |
| **after twice its size** | **49.9** | **302** | **63** | **5.6** | **3.9** | **120** |
| after four times | 42.3 | 241 | 92 | 9.8 | 4.4 | 194 |
| twice, but at most 8 runs | 54.4 | 283 | 61 | 1 to 8 | | |
| no rolling, and all merged at 16 runs | 44.0 | 263 | 98 | 1 to 16 | | |
| twice, with blocks of 256 bytes and not 1,024 | 54.4 | 296 | 68 | 5.6 | 4.2 | 117 |
| twice, with blocks of 4,096 bytes | 49.0 | 304 | 58 | 5.3 | 5.5 | 107 |
| twice, without memory for filters | 49.9 | 281 | 63 | 5.6 | 9.5 | 145 |
| twice, with UUIDs as names | 128.4 | 333 | 161 | 6.0 | 5.8 | 170 |
| twice, with partitions of 2.5 million accounts | 63.5 | 347 | 51 | 1 to 24 | | |
| the same at 8 runs | 90.8 | 550 | 30 | 1 to 8 | | |

Where the depth decides, the partitions merge in step, so a read at the end says little. The last two rows are an eighth of 81 million accounts in 32 partitions, and the first of them read in 4.6 µs.
A write-back took a further 175 ns a write, which includes the benchmark's making of the values. An earlier version at the whole size of 20 million gave 50.6 bytes and 362 ns, so the eighth is a fair sample.

We chose twice. Four times saves 8 bytes of a write's 500, but costs half as much disk again, and slows the walks of scrubs and returns by 60%. The first row shows how easily eager merges lose what Pebble's 172 bytes leave to gain.
The result is 50 bytes and 0.48 µs, against 172 and 5.0 for all that Pebble wrote. That is four times the roofline, and about a tenth of what a write should then cost, so we stopped there.

| the encoding of a run of changes | bytes an entry | with UUIDs | ns to compress |
|---|---|---|---|
| **keys without their shared prefix, and two bytes of head** | **19.0** | **51.0** | |
| and S2 for each block | 12.7 | 44.0 | 42, and 69 with UUIDs |
| and Zstandard's fastest level | 10.7 | 31.8 | 345, and 618 |

S2 would save 16 bytes a write for about 0.1 µs, before any decoding. That is 3% of a write's bytes for 3% of its CPU, and the benchmark's values flatter it, since all have one asset. We left it out.

## What failed, and wrong guesses

- **The first index was all in memory.** That is 1.3% of the files, and so a quarter of the memory of a store whose accounts take ten times that, or its whole heap. Reading a page of the index costs a second system call, which smaller blocks paid for.
- **We expected comparisons of keys to dominate a merge,** and the profile agreed, with a quarter of the time. Comparing 16 cached bytes as two integers gained only 0 to 14%: 270 and 313 ns against 313 and 315. The cost is the heap's branches.
- **Reading ahead made damage larger.** A walk failed up to 128 KiB before a bad page, where two damaged copies need it to come as near as it can. It now tries again with a small read.
- **Of 27 planted faults, two survived at first.** Both were in the rule for a partition that is dropped while it is converted, which the seeded test reached too seldom. That has a test of its own now.

Index: speed, in the order of the work | accounts in sorted runs with rolling merges: the policy, the encoding and their measurements
