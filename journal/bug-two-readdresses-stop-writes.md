# Two moves in quick succession can stop writes

**This bug is open.**

**Who found it, and how it showed.** An independent model testing [the guard on readdressing](bug-readdress-stops-the-indispensable-log.md) had two sites. With `--no-wait`, it readdressed one site's log, and then at once the other's store.
Both commands succeeded, and writes stopped. With 10 s between them, the second was refused. Release 1.2.0 stops too.

**Cause.** The leader counts on a process until it notices that it has gone, even if its own change of the layout has just stopped it.

**What was tried.** Nothing yet. The leader should count on a moved process only once it has heard from the new address.

**Test.** `TestASecondMoveDoesNotCountOnTheProcessThatTheFirstStops` is expected to fail.
