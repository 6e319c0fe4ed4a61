# `holdout recover` named the wrong time

Fixed.

**How it showed.** All machines came back from a power cut with clocks an hour fast, and the clocks were then corrected. Later the voters were lost. `recover` said that writes after a certain time would be lost, but it also gave up a transfer from 3,595 s before that time. Clients that follow the runbook would never have sent it again.

**Cause.** The log's time is a stopwatch that never goes back, and a skew beside it gives the time of day. The tally that logs and witnesses report had only the stopwatch, and the command printed that as UTC.

| option | verdict |
|---|---|
| Put the time of day into the tally, in the place of the stopwatch | This needs no new field, but is wrong if the survivor left while the clocks were still fast. Its last time of day is then later than that of the writes which it lacks, and nothing relates the two. |
| Carry the skew beside the stopwatch | Chosen. |

**Fix.** The command adds to the stopwatch the lowest skew that any survivor has seen from that position on. It also lowers the skew if a survivor's last time would otherwise be in the future by the operator's own clock. An early time only makes clients repeat some writes, while a late one hides a loss.

Logs report the skew in JSON, in any format. A witness keeps it from format 7 on, as a tagged field of up to 14 bytes in a heartbeat. Before that, the command borrows the skew of the furthest store.

**What is left.** If the clocks were corrected after the last thing that any survivor heard, only the operator's clock shows that. The time can then be late by the shorter of the correction and the outage.

**Tests.** `TestTheTimeOfTheLossIsATimeOfDayAndNeverTooLate` and `TestAWitnessKeepsTheSkewOfItsTally`.

Index: the operator's commands | after clocks had been corrected, `recover` named a time that was later than the writes that it gave up
