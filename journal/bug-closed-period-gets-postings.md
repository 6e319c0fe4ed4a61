# A period that an idle cluster has left behind can gain postings

**Open,** for clocks that are set back by over a minute.

**How it showed.** We noticed it while reading how an export decides that a period has ended. A test of the executor confirms it. We have not shown it on real processes.

**Cause.** A posting's time is the time of day, or that of the last posting if that is later. So a posting after the period's end closes the period for good.
An idle cluster has no such posting, and `holdout export` then accepts a period once TIME is a minute past its end. If the clocks are set back by more than that before the next posting, it falls into the exported period.

| option | verdict |
|---|---|
| Refuse until there is a later posting | A cluster that is quiet over a weekend could not export Friday. |
| A longer margin | It only moves the limit, and delays every export of a quiet cluster. |
| Let an export record, in the log, a least time for all later postings | This closes it. It needs a new command that writes, although an export otherwise only reads, and a new field in every entry and backup. We have not built it. |
| Let every entry raise that least time | Clocks that were a year ahead for one second would freeze the time of postings for a year, even if no posting was made in that second. |

No posting is lost from the feed, and a reader that follows cursors is not affected. Each export names its last posting, so a gap between two exports can be seen from their numbers.

**Test.** `TestNoPostingIsMadeInAPeriodThatAnIdleClusterHasLeftBehind` holds for a step of one minute, and is the expected failure for two.
