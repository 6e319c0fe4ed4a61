# One bad bit in a store's own state disabled its whole copy

**Who found it.** An independent model that checked which tests had been changed, and why.

**How it showed.** With the last two copies both damaged, one flipped bit kept a copy from supplying anything at 12 of 80 places in its table. In release 1.3.0 that was 3. `TestDamagedCopiesThatWereSetAsideMakeAWhole` had begun to fail half of the time, and its bits had been moved until it passed.

**Cause.** A damaged database supplies nothing unless it can read its position, the state of its partitions and its manifests. The manifest of the files of accounts names every run, so those records had grown to several blocks of a table.

**Fix.** Each batch that writes one of them also writes [a spare](../internal/store/db/spare.go), which a damaged database reads if the original fails. Two values of 4 KiB of zeros keep the spares, the originals and the partitions in different blocks.

| version | places of 80 at which the copy loses half of its partitions or more |
|---|---|
| before, in the new test | 10 |
| with spares | 6. A small state shared a block with its spare |
| with spares and spacers | 2, which are the table's index and footer. A bad block of the state costs no partition, so even an only copy then mends itself |

| other option | why not |
|---|---|
| A file beside the receipt | It is written after the flush, so a crash leaves it older than the tables, and a copy would claim the wrong position |
| Spares after the records, far from the originals | Every table would then span all partitions, even that of an idle flush. One bad block in it would cost them all |

**No format is needed.** An earlier binary never reads those keys, and leaves them outdated. So a spare counts only if the spare position is as new as the receipt. A database gets its spares with its first write-back.

**Cost.** Each seal writes the state twice, and each write-back 8 KiB more to Pebble's memory. In the test's table of 54 KB that was up to 4 KB on the disk. We did not measure a large store, whose manifests are larger.

**Tests.** `newLastTwo` flips its bits at the old places again. `TestABadBlockInTheStoresOwnStateCostsNoPartition` tries all 80, and takes the place of that case of the expected failure. `TestSparesThatAnEarlierBinaryHasLeftBehindAreNotRead` covers a way back.

Index: the last copy | a bad bit in the store's position or manifests disabled its whole copy; they are now kept twice
