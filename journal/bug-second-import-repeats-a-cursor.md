# A second import, into a new cluster, repeated the cursors of the first

**Found by** an independent model trying [the fix for imports after a restore](bug-import-repeats-a-cursor.md), which advises a new cluster.

**How it showed.** A reader followed an import with `--at`. The same file was then imported into a new cluster, and the reader went on there from its cursor. It got no FORKED. Of 20,000 openings it handled 1,753 twice, and 1,753 never.

**Cause.** A cursor is a time and a number. Another cluster's is known only by its time, which otherwise differs by itself. In a dated import the user states the time, both clusters counted from 1, and the rows arrived in another order.

**Fix.** The new cluster must accept its own readers' cursors and refuse the other's, so they must differ. The time is the user's, which leaves the number.
The first entry of an importing cluster chooses a random whole million below 4 × 10¹², and the postings are numbered from there. `Times.PostingBase` carries it, in format 10 like imports themselves.
Two imports choose the same million once in four million times. If n million postings have one time, a cursor of them is taken about n times as often.

Queries, the audit, seals, exports and the repository took posting 1 for proof that nothing had lapsed. They now go by the base, which the tools read from `XINFO BOUNDS` or from a snapshot. A lower number gets FORKED, and not TRIMMED.

| option that lost, unbuilt | why |
|---|---|
| put the random part into the high bits, so that the first posting shows by its low ones | It needs no field. But a stripe's hash has room for numbers of 52 bits, which leaves 8 random ones beside three years of the peak |
| shift each import's times by some milliseconds | It changes what the user has stated, and can move a payment into the next day |
| import a file's rows in one order | The same file would then give the same postings, but a corrected file would not, and the import would lose its 16 connections |
| refuse XREAD while importing | A reader that had stopped within the history of a cluster that went live would still be misled |

**Cost.** In an imported cluster a posting's number takes six bytes as a varint, where other clusters reach five after 268 million postings. An id's record has one. Every entry carries about eight bytes more. Other clusters are unchanged.

**Tests.** `TestACursorOfOneImportIsNotThatOfAnother`, `TestPostingsThatBeginAfterABaseAreWholeAndNoLowerNumberIsTheirs`, and on the real programs `TestAReaderOfOneImportGetsFORKEDFromTheNextWhoseBooksAreWhole`.

Index: the books | two dated imports had other postings under one cursor; an importing cluster's numbers now begin at a random place
