# A move that was slowed never resumed

**How it showed.** In the case `slowed-move-never-resumes`, `store rate` was set to one byte a second for 5 s. The move had not ended 90 s later.

**The cause.** A piece that was sized for the old rate booked the throttle for hours.

**The fix.** A change of the rate cancels all bookings, and whoever waits books again.

**The tests.** `TestAChangeOfTheRateEndsTheWaitsOfTheOldOne`.

**The cost.** None.

## The attempt to break it

None has been made yet.

Index: the last copy | a move that was slowed never resumed
