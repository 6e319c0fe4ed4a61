# A source no longer walks a merchant's past

## The problem
In [a return by difference](ten-times-memory.md), the store of the busiest merchant had all its bytes after 55 s, and then sat idle for a minute.

We found one cause by reading the code. A source skipped the runs of its index of statements that had no new entry, but walked the whole of any other. A merge can join the missed entries with up to 268 million old ones.
It sorted, encoded and parsed each of those only to pass it over. One merchant's entries are one partition's, so a single stream did that, with rests for the payments, and sent nothing meanwhile.
**We did not repeat that run, so it is not proved that this was its cause.**

## The change
An account's entries begin with its newest, and the fences in memory say what each page begins with. So a walk now skips the pages that hold only one account's old entries. In the other pages it drops old entries before they are sorted. It keeps one of each page, by which its caller paces itself and keeps the receiver waiting.
Incremental backups and the scrub's sums use the same walk.

    go test ./internal/store/statements -run xxx -bench WalkRecent -benchtime 2x

A peer has missed the last 100,000 entries of one run, of which a third is one merchant's. The builds alternated on five busy cores.

| ms | 2 million entries | 20 million |
|---|---|---|
| before | 100; 113; 177 | 755; 716; 1,374 |
| now | 28; 29; 40 | 116; 205; 130 |

A merchant's past now costs two pages. The other accounts' pages are still decoded, so the cost still grows with the run, up to its limit.

## What is left, and why
- **The receiver still checks all its files before it serves,** at the speed of its disk. Only reading shows that a file is intact, so [any gain weakens the promise](returns-at-size.md#a-return-still-reads-all-that-the-receiver-has-stored) that damage is not inherited. We kept the promise.
- **The source's CPU is unchanged** in `bench/store -phases return -scale 0.2 -duration 40s`: 7.07 core-seconds before and 6.96 after, in one run on five busy cores. That store has no large run. Its profile has 53% in comparing accounts and opening balances, 10% in ids and 7% in statements. Apart from system calls, no function has over 6% by itself. Saved sums of the unchanged accounts would be the next gain, and were not built.

Index: replies | skipping a busy account's old entries, and what a return still reads
