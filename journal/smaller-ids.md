# Settled ids take a quarter fewer bytes, and the same CPU

The archive of ids cost a store 79 bytes and 0.35 µs for a write. A model read the files of a real store under the benchmark's load, and profiled one at 15,000 writes a second.

| for an id | bytes | share of the archive's CPU |
|---|---|---|
| its key, with 32 hexadecimal digits | 33 | a quarter, to hash it and to order it by partition |
| its value, lengths and padding | 39 | a third, to copy and write the block |
| its hash in the tail file | 8 | |
| the table, and the run that is made of it | 9 | two fifths |
| each merge of runs | 9 | |

## What was built

Both changes are in `b8634519`.

- **A key's end is packed** if it is a UUID in either case, or 32 small hexadecimal digits. That saves 19 or 15 bytes, on the disk for good. Any prefix stays as it is. Other ids, such as ULIDs or serial numbers, gain nothing. Packing takes 3 ns, and unpacking 7.
- **The tail file is written at a seal, and not at each append.** It only says what a bad block held after a restart. By the next seal, a run has taken over most blocks of a busy store. An open archive asks its table instead.

`go test ./internal/store/ids -run NONE -bench Archive -benchtime 1x -v -records 12000000` ran beside the old code on three cores of an overloaded virtual Xeon. Its ids all have 32 digits, and it seals after every 2 million.

| for an id | before | after |
|---|---|---|
| bytes written, with one merge | 93.9 | 71.7 |
| of the difference, by packing | | 15 |
| and by the tail | | 7 |
| CPU to store it, with making it up, in four runs, ns | 314 to 353 | 309 to 342 |
| to prove it new, likewise | 250 to 316 | 182 to 235 |
| to find a repeat | 4,870 to 5,770 | 5,070 to 5,590 |

The proof's code did not change. It takes one load from each run's filter, and the number of runs differed at the end. It is already a small part of a fetch, so we left it.

## What failed

- **The first version cost 70 ns more for an id,** and we blamed the packing and rewrote that. It was the tail's buffer, which now grew to 8 MB and was thrown away at each spill. It is kept.
- **Gathering the table's entries without branches,** and noting a block's partitions only once, gave 286 to 382 ns. That is within the noise, so neither was kept.

## What was not tried

- Leaving out the bytes that a value shares with the one before would save about 5 of a transfer's 26, for an estimated 40 ns.
- Over 35 days, runs are merged three times, so the index costs 36 bytes an id where six minutes show 18. Merging 16 at a time would save 9, and double the filters that a proof must ask.
