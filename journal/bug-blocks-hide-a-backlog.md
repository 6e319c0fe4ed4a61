# Blocking XREADs hid a connection's backlog

**Who found it.** The model that fixed [steady WATCH groups](bug-steady-watches-fail-payments.md), when it tried the other commands that stop a connection's reader.

**How it showed.** On an idle demo, one pipeline had 150 payments, each followed by `XREAD BLOCK 1`. Of its commands, 49 got UNAVAILABLE. At a steady 30 such pairs a second, 418 of 900 payments failed, even once the XREADs were meant to give way.

**Cause.** A command that has blocked begins anew, so its request is dated when the block ends. The gateway took that date for the client's own: each such request looked like a fresh command on an idle connection.
So a patient client never had 16 late commands in a row, which restarts deadlines. A client with a pace never showed a growing backlog.

**Fix.** Such a request is marked `Resumed`, and tells nothing about its client. No payment failed in either case afterwards.

**Cost.** One more branch for each request.

**Test.** `TestTheEndOfABlockIsNotTakenForANewCommand` fails without the fix.

Index: availability | an idle cluster refused the payments in a long pipeline with blocking XREADs
