# Whose clock is the log's?

**Problem.** At first the log's time was the leader's wall clock, never allowed to go back. We had thought about clocks only for leases, where
an offset is harmless. The independent check stepped one site's clock 25 hours ahead. Within seconds every id was forgotten, and a retried
transfer **paid twice**. And once a right clock led again, time stood still, so no hold would have expired for a day.

**Options.**

- *Elapsed time only*, never the wall clock. Immune to wrong clocks, but an outage is then not counted: a hold for ten minutes would outlive a night's shutdown.
- *Cap each jump.* A cap small enough to protect ids has the same fault, and a leader that is a day ahead gets there in capped steps anyway.
- *Refuse to lead with a clock far from the others'.* It turns a clock fault into an availability fault, and at the last site there is nobody to lead instead.
- *The median of the places' clocks*, with elapsed time as the fallback. Chosen.

Gateways and stores already speak to every log several times a second, so each message just gained a reading. The entry points' readings mean that even
the last site is outvoted. The leader uses its own clock while that is within 250 ms of the median, which is nearly always. If nobody else is
heard, or the log is found to be far ahead, time runs by the leader's elapsed time, in strides of at most 250 ms.
Our first version then left a restarted last site's time behind by the restart, which an existing test caught. So a new leader that hears nobody
believes its own clock for a vacancy of up to 15 s.

We first meant to run a log that is ahead 1% slow, until it was right again. But clients see only durations, and those would then all be 1% long. The lead
is simply kept. Its only cost is that later outages are undercounted by that much, which errs on the late side.

**Left over.** If most clocks are wrong together, they are believed.

## A late answer is not a slow clock

Those readings travelled one way, so one that had spent 400 ms on a slow link looked like a clock that was 400 ms behind. With one other place in touch, the tie went to it, and the log's time fell behind.
A hold that was made meanwhile got a deadline in that lagging time, and when the link recovered and the log caught up, it expired early. The whole-system simulation saw 76 ms, with every clock right.
We first documented this as a limit, which was wrong.

- *Never slow the log down.* A leader whose clock races would then run away with it. One-way readings cannot tell that from a link whose queue grows.
- *Keep a lag for ever*, as we keep a lead. The next leader cannot tell a lag from a vacancy, unless every entry records it, and absolute deadlines would be late for good.
- *Set deadlines by the leader's own clock, and expire by the log's.* Never early, but a leader that is a day ahead makes holds that last a day.
- *Read clocks by a round trip*, as NTP does. Chosen. Each log asks the other logs and the gateways five times a second. An answer bounds that clock from both sides, and the leader uses
  its own clock unless it is more than 250 ms outside the median bounds. A right clock is inside every right clock's bounds, however slow the link. Stores no longer tell the time.

Looking for other ways to lag, we found one more. A leader that has heard nobody yet, after a long pause or outage, does not believe its own clock, and could run a command just before the first reading made the log leap.
Commands now wait for that reading, which the gateway that sent them gives within 200 ms and a round trip.

The price is that a leader whose clock is ahead by less than 250 ms and the answers' trip is believed.

## A read just after a deadline

A read is evaluated at the time of the last released entry. On an idle cluster that is up to 25 ms old, so a client could set a key for 1 ms, sleep for 2, and read it. For the same reason a WATCH of a key that had
just expired saw it expire afterwards, and failed its EXEC.

- *Evaluate at the leader's present time.* It is free, and wrong. A PERSIST that was stamped before the deadline may not be released yet, so one read would find the key gone and the next would find it back.
- *Tick faster.* It only narrows the gap, and an idle cluster pays for it.
- *Ask again until the position has passed the deadline.* It takes two or three round trips, and spins where those are short.
- *Do the read again in the stream*, where it is stamped like a write. Chosen. The leader sends its present time along with each read, and the gateway takes this way only if a key that the command names has its deadline between the two times.

The reads that are in flight on that connection go with it, to keep their order. So a deep pipeline over keys that keep expiring has many of its reads logged. We have not measured that case.

Index: who is in charge | whose clock decides expiry
