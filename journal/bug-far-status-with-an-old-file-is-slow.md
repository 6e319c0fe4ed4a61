# From far away, status with an old cluster file takes over 2 s

**Open.** Its answer is right, but late.

**Found by** an independent model that tested [the fix for distance](bug-far-status-denies-writes.md) on real processes.

**How it shows.** With a file that is one layout old, status takes 2.1 to 4.7 s from 220 to 500 ms away. With a current file it takes at most 1.6 s.

**Cause.** Distant logs miss the 600 ms for the layout. Status then makes three requests in turn: for the statuses, for the layout that they name, and for the statuses again.

**What might help.** Keeping the first request for the layout open would save one. But a process that the file lacks still takes two, or six round trips, so beyond 330 ms status must either be late or leave that process out. No fix has been tried.

**Test.** `TestAFarStatusWithAnOldFileEndsWithinTwoSeconds` is expected to fail.
