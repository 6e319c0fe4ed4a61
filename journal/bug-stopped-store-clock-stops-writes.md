# Writes stopped while the stores' clocks stood still

Index: the last copy | the wait for the redo logs never ended if the stores' clocks stood still; the buffer now ages by the process's timers

**Who found it.** CI, on starved cores, before any release had the bug. A model traced it.

**How it showed.** In `TestCardsAndLimitsAgreeWithAModel` one payment got no answer for 90 s. The test had set every clock back by a day, and in the demo that makes the monotonic clocks stand still. On idle cores the test steps them ahead again within 3 s, so it passed. With payments for 25 s after the step, writes stopped after 2.8 s on the real programs.

**Cause.** The leader [waits for the redo logs](bug-slow-stores-lose-more.md) by its timers. A store ended a segment, and so logged it, only when its clock had moved on by 250 ms. One stopped clock at the last site would have done the same, by our reading. The gateway's deadline goes by its own clock, which is why not even an error came.

**Fix.** The buffer's segments age by the process's timers. With that, the same 25 s of payments all got their answers. It costs nothing in format or speed.

**Not taken.** A segment could end by the log's time. But that runs far ahead of the clock while a store catches up, which would make many tiny segments.

**What remains.** The flush and the checkpoint that close a gap in the redo log still go by the store's clock. So a gap at every voter, while those clocks stand still, stops writes until one moves again.

**Test.** `TestEntriesAreLoggedWhileTheClockStandsStill`.
