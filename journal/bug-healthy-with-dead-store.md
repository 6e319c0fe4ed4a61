# Status said HEALTHY while a store was dead

**How it showed.** A store stayed dead until its partitions had been rebuilt on its neighbour. Status then said HEALTHY, though the site had no spare left, and monitoring.md says that every store then works.

**Cause.** Such a store was listed as a notice, and not as a loss.

**Fix.** It is a loss, until it is started or drained.

**Test.** A row of `TestWhatTheOperatorIsTold`.

**Cost.** None.

## The attempt to break it

An independent review read the change, and found no fault. It ran no variation.

The check's story `growth` later found a sibling: status overlooked whatever was on its way out of the layout, so it said HEALTHY while a retiring site had a dead store, and would have for as long as the retirement waited.
A retiring site is now a loss until it has left, like a drained one, and so is a dead witness or gateway that has yet to leave. `TestWhatIsLeavingIsMissedUntilItHasLeft` fails without that.

A later review took the rule out, and its test failed.
An independent review read that change beside the steps of a retirement, and found no state that stays DEGRADED once a place has left, nor a dead process that passes for HEALTHY. It ran no variation.

Index: availability | status said HEALTHY while a store was dead
