# A second import, into a new cluster, repeats the cursors of the first

**Found by** an independent model trying [the fix for imports after a restore](bug-import-repeats-a-cursor.md), which advises a new cluster. The bug is open.

**How it showed.** A reader followed an import with `--at`. The same file was then imported into a new cluster, and the reader went on there from its cursor. It got no FORKED. Of 20,000 openings it handled 1,753 twice, and 1,753 never.

**Cause.** A cursor is a time and a number. Another cluster's is known only by its time, which otherwise differs by itself. In a dated import the user states the time, both clusters count from 1, and the rows arrive in another order.

**Options, of which none has been built.**

| option | |
|---|---|
| begin each importing cluster's numbers at a random place | It ends the whole kind. But the audit, seals and exports take posting 1 for proof that a feed is whole |
| import a file's rows in one order | The same file would then give the same postings, but a corrected file would not, and the import would lose its 16 connections |
| refuse XREAD while importing | A reader that had stopped within the history of a cluster that went live would still be misled |

Until one is built, the manual says that each reader must begin anew in a new cluster.

**Test.** `TestACursorOfOneImportIsNotThatOfAnother`, which is expected to fail.

Index: the books | two dated imports can have other postings under one cursor
