# A SET was lost, and its value ran as a command

**How it showed** (the case `long-line-eats-command`). An inline command ended exactly at the end of the reader's buffer of 16 KiB, and the SET behind it came in two pieces. Its first piece was dropped, and the text of its value ran.

**The cause.** The larger buffer was put on top of the first, which a short read could fill again. `Buffered` did not see those bytes, so the gateway took the connection to be between commands, and started the parser afresh when the socket was empty.

**The fix.** The larger buffer reads from the socket itself, behind what the first has left.

**Tests.** `TestACommandBehindALongLineSurvivesEveryCut` and `FuzzCuts` in `resp`, which read as a gateway does.

**The cost.** Nothing.

**Attempts that failed.** None.

## The attempt to break it

An independent review read the change of buffers for lost input and for a repeated read, and found neither. The case held again, and the test fails without the fix.

Index: replies | the value of a SET ran as a command
