# By which clock is an id forgotten?

**Problem.** Ids aged by the log's time, which follows the wall clock and so leaps over an outage. With `id_retention = "20s"` we acknowledged a transfer,
killed all five sites for 23 s, and sent the transfer again as soon as the cluster answered. It paid twice. The client had done exactly what the documentation says, and had
had no earlier chance. A restore from a backup that is over a day old would do the same to every retry. [We had chosen](log-time.md) to count outages for the sake of holds,
and had not noticed that ids want the opposite.

**Options.**

- *Stop the log's time during an outage.* Then a hold for ten minutes outlives a night's shutdown. One clock cannot serve both.
- *A grace period after each election*, in which nothing is forgotten. Stores drop ids on their own, by the time in the entries, so the first entry after the outage has already
  told them to. It would also give a client that was waiting only the grace period, and not the rest of its day.
- *Count only time in which client writes were executed.* It needs no idea of "writable". But with one partition unavailable the writes to the others count as evidence, and an idle
  cluster would never forget, which the setting does not lead one to expect.
- *A second clock in each entry, the uptime.* Chosen. Stores, reads and backups carry it beside the time.

**What counts.** The leader adds the time between two of its own steps if it could have had a write acknowledged at both: it holds its lease, its log has room, every partition has a copy in touch, the stores keep up,
nothing has waited a second for its release, and some gateway hears it. A step of over a second counts for nothing, and otherwise the lesser of what the leader's own clock and the log's say. Every doubt
is settled by counting less. The one exception is the start of an outage that the leader has yet to notice, which can count for up to a second.

**What it costs.** Five to nine bytes in each entry. An id's record is two bytes shorter, since a day's uptime in seconds is a smaller number than a date; the gain is one byte after twelve days, and gone after four years.

**A gain that we did not plan.** Wall clocks that leap ahead together used to make the cluster forget ids, which was a row in the table of limits. They no longer can.

**What a client may rely on.** Uptime never runs faster than real time, so a retry is safe for `id_retention` of real time from the first attempt. It may be safe for longer, but a client cannot know that,
so the example clients stop there.

**A hole, found later.** "Never faster than real time" was untrue. In whole-system seed 1062462 only two places were in touch. The leader's clocks were 10 s behind and ran three times too fast. The earlier of two
clocks sets the log's time, so both of the clocks that we compared were the leader's. An id was forgotten after 8 s instead of 12, and a retry paid twice. Uptime now also counts only time that has passed
at more than half of the places in touch, whatever they show (`logtime.Clocks.Confirm`). A racing leader can gain 0.4 s at most. If most places' clocks race together, ids are still forgotten early.

**A change of the setting** did not reach ids that had settled: see [bug-longer-retention-pays-twice](bug-longer-retention-pays-twice.md).

Index: who is in charge | the clock by which ids are forgotten
