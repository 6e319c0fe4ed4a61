# A mixed flood took a store past its memory

**It is smaller now, but not gone.**

**Who found it.** An independent model testing volume saw a store of 256 MiB peak at 337 under floods of keys and long names. [The benchmark of worst rows](worst-rows.md) then passed the budget with its row "a flood of every kind". We have not rerun the first case.

**Cause.** We took the store's mappings and a heap profile near its peak, in two runs.

| part | its share, MiB | resident, MiB |
|---|---|---|
| the program | 56 | 53 |
| the table | 40 | 39 |
| malloc, for Pebble | 32 | 51 to 52 |
| Go's heap | 112 | 99 to 131 |

Blocks of 4 KiB to 1 MiB leave holes in malloc's arenas, and glibc gives back only an arena's end. On the heap were 28 MiB of buffer, 15 of frames under way, 15 of a batch and 17 of write-back lists, and `heapLimit` adds room for garbage once the share is full. The unspent thirty-second was meant for both, but is only 8 MiB in such a store, while neither excess shrinks with the budget.

**Fix.** The reserve is at least 24 MiB. After each collection, a store that has reached into it calls `malloc_trim`. Trimming alone, after every collection, gave 249, 255 and 270 MiB on a busy machine, where the old code gave 266 to 292.

**Results.** Three alternate runs on an idle machine, in MiB resident:

| row | before | after |
|---|---|---|
| the flood, size 1 | 238, 266, 265 | 240, 244, 241 |
| the flood, size 10 | 290, 289, 277 | 239, **266**, 245 |
| holds with long names expire, size 10 | 266, 241, 255 | 226, 239, 228 |

On the busy machine, the flood at size 10 now gave 255, 240, **262** and 246.

**What is left.** Nothing counts the frames under way against the heap's share, and a peak between two collections is not trimmed. Those are the next things to try.

**Tests.** `TestEvenTheSmallestStoreKeepsAReserve` and `TestMallocIsTrimmedOnlyOnceTheStoreReachesIntoItsReserve` check the rules. Only the benchmark measures the memory.

**Cost.** A store of 256 MiB has 80 MiB of caches, where it had 96. One of 768 MiB or more has what it had. Beside the flood at size 10, the other client's slowest payment went from 330 to 356 ms to 363 to 539, and more work was left after the load at size 1: 0.6 cores, from 0.3. We have not measured how long a trim takes in a store of many GiB.

Index: availability | malloc's free pages and a full heap did not fit a small store's reserve
