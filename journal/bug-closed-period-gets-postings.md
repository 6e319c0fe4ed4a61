# A period that an idle cluster had left behind could gain postings

**How it showed.** We noticed it while reading how an export decides that a period has ended. A test of the executor confirmed it.

**Cause.** A posting's time is the time of day, or that of the last posting if that is later. So a posting after the period's end closes the period for good.
An idle cluster has no such posting, and `holdout export` then accepted a period once TIME was a minute past its end. If the clocks were set back by more than that before the next posting, it fell into the exported period.

| option | verdict |
|---|---|
| Refuse until there is a later posting | A cluster that is quiet over a weekend could not export Friday. |
| A longer margin | It only moves the limit, and delays every export of a quiet cluster. |
| Let an export record, in the log, a least time for all later postings | This closes it. It needs a new command that writes, although an export otherwise only reads, and a new field in every entry and backup. We have not built it. |
| Let every entry raise that least time | Clocks that were a year ahead for one second would freeze the time of postings for a year, even if no posting was made in that second. |
| Let the next export notice the postings | It keeps no state, and a late posting looks like any other. The first file would still be wrong. |
| **Let every entry raise that least time, but at a limited speed** | Chosen. |

**Fix** *(format 7)*. After a minute without a posting, each entry carries a floor for the time of later postings. The floor follows the time of day, a minute behind, but never moves more than twice as fast as the log's time.
So clocks that are a year ahead for 30 s leave no trace. A busy cluster's entries do not have the field.
An export reads the floor with `XINFO BOUNDS`, and no longer reads a clock. It still only reads, and Friday can still be exported a minute into a quiet Saturday.

**Cost.**

- After clocks are set forward by an hour, an idle cluster takes up to an hour to close that time. Any posting closes it at once.
- If the log's time itself leaps, as when most places restart with clocks that are far ahead, the floor leaps too. Once the clocks are corrected, the time of postings stands still until they catch up. That used to take a posting while they were ahead.
  Counting only writable time would avoid this, but an idle cluster that was stopped overnight could then not export the day before.
- A cluster that has never made a posting closes no period.

**Tests.** `TestNoPostingIsMadeInAPeriodThatAnIdleClusterHasLeftBehind` sets the clocks back by up to two days, with and without a new leader. The two tests beside it cover clocks that are ahead, and an outage.
We also exported a period of an idle demo, set all its clocks back by an hour, and made a payment. Its posting lay behind the period, and a second export had the same rows.

Index: availability | clocks that are set back could add postings to a period that an idle cluster had exported
