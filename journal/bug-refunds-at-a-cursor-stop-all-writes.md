# Refunds with AT stalled the stores, and stopped everybody's writes

**Found by** an independent model testing cards, limits and refunds.

**How it showed.** One MULTI paid 10,000 salaries. One connection then took them back, each with `REFUND id AT cursor`. With no fault, another client waited 6 to 10 s, and the term rose by 2 to 5.

**Cause.** A MULTI has one block of postings. For each citation a store read that whole block, and decoded it twice. That is about a millisecond for an answer of 100 bytes, and it counted as one read of the 256 in a step.
So the store looked stalled, and the leader sent the same fetch to the next site, which stalled too.

**Fix.** A fetch's citations are answered in the order of their numbers. `posting.Commands` keeps its place in the block, so the block is read once and decoded twice for all of them. A step is counted by the bytes that were read.

| option | |
|---|---|
| charge a citation by its block's size, so that it goes as heavy work | The tester's first suggestion. 10,000 refunds would then be charged 5 GB for work that takes milliseconds when it is shared. A MULTI of 200 such refunds would also pass the 64 MiB that its originals may have, and get a final ERR. Not built |
| cut a MULTI's block between its commands | Helps no block that exists, needs a format, and a MULTI that is undone would span blocks. Not built |
| a cache of decoded blocks | One more thing to count against `store_memory`, for a gain only where refunds come one to a fetch. Not built |
| **share the block within a fetch** | No memory beyond the fetch, and no change to any answer. Chosen |

**Test.** `TestABlockIsReadOnceForAllWhoCiteIt` compares every citation with a plain decoding, and counts the bytes read.

**Cost.** One copy of the block for each fetch that cites it. On two busy cores and three sites, the 10,000 refunds took 0.8 s, and the other client waited 0.16 s at most, as it did beside refunds without AT. Release 1.4.0 answered 7,831 of them UNKNOWN there. Each is one run.

**What is left.** A fetch still pays once for each different large block that it cites. A script with thousands of cursors into one command fetched that command for each, until [a later fix](bug-one-script-holds-up-all-large-writes.md).

Index: availability | a store decoded a MULTI's whole block for each refund that cited it
