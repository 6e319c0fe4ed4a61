# A reader that returned to the original cluster skipped postings

**Who found it.** The model that fixed [the second restore](bug-second-restore-lets-a-reader-skip-postings.md), by reading.

**How it showed.** In a test, the original cluster took a cursor such as a restored one gives out. The reader got no FORKED, and skipped 74 postings.

**Cause.** `mayBeOfAnotherHistory` suspected a cursor only in a cluster that had had a fork. But a cluster cannot know that one of its backups was restored.

**Fix.** That condition is gone, so every cluster checks every cursor from which it reads forward.

**Cost.** A made-up pair of a time and a number gets FORKED, where Redis takes it for a time. Nothing tells it from another cluster's cursor. The manual never offered such bounds, and a time alone, or one past a cursor for XRANGE, still works. The check takes no further step.

**Tests.** `TestTheOriginalClusterRefusesTheCursorsOfARestoredOne`. The naive search and the comparison with Redis now expect FORKED for made-up pairs.

Index: availability | a reader that returned to the original cluster skipped postings
