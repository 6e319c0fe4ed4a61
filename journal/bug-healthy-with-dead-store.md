# Status said HEALTHY while a store was dead

**How it showed.** A store stayed dead until its partitions had been rebuilt on its neighbour. Status then said HEALTHY, though the site had no spare left, and monitoring.md says that every store then works.

**Cause.** Such a store was listed as a notice, and not as a loss.

**Fix.** It is a loss, until it is started or drained.

**Test.** A row of `TestWhatTheOperatorIsTold`.

**Cost.** None.

## The attempt to break it

An independent review read the change, and found no fault. It ran no variation.
