# An import that went on after a restore repeated cursors, and barred RESEND

**Found by** two independent models, testing the core and the operator's tools, before imports were released.

**How it showed.**

- A restore gave up the end of an import, which was then run again. The rows had the same dates but came in another order, so each given-up cursor now named another posting. A reader of the feed got no FORKED. It handled some postings twice, and others never.
- A backup from just before going live was restored. The cluster was importing again, so every RESEND of the runbook got UNAVAILABLE. Status advised `resume-expiry`, which released a hold whose acknowledged CAPTURE was still to be resent.

**Cause.** Only its time tells a cursor from one that was given up. After a fork the time therefore takes a step, but a dated posting could not take one. We had known that, and had left it in a cell of [the design's table](moving.md). Nobody had thought of a cluster that goes back from live to importing.

| option | |
|---|---|
| let the first dated posting step, and the rest follow it | It changes dates by up to 10 s, and once the history has passed the step, the cursors repeat again |
| refuse the feed while importing | The audit before going live reads it, and a reader's cursor would still be wrong afterwards |
| end the import at a fork | A half-imported ledger would take payments, with money available that its holds should have set aside |
| **no dated posting after a fork, and RESEND as usual** | Repeats still succeed, and rows can still come without a date. Chosen |

**Test.** The recovery and the restore in `TestOnlyAnImportWritesMoneyUntilExpiryIsResumed`, which had expected the old behaviour.

**Cost.** An import with dates cannot be continued from a backup. It must begin again in a new cluster, from the old ledger's files.

Index: the books | a dated posting could not take the step that tells two histories apart
