# A reader that returns to the original cluster skips postings

**Open.** No fix has been tried.

**Who found it.** The model that fixed [the second restore](bug-second-restore-lets-a-reader-skip-postings.md), by reading.

**How it shows.** In a test, the original cluster took a cursor such as a restored one gives out. The reader got no FORKED, and skipped 74 postings.

**Cause.** `mayBeOfAnotherHistory` suspects a cursor only in a cluster that has had a fork. Any other takes it for a time, as Redis does.

**What a fix would take.** Every cluster could refuse a pair that is no posting's cursor. That would break clients that make up such bounds.

**Test.** `TestTheOriginalClusterRefusesTheCursorsOfARestoredOne` is expected to fail.
