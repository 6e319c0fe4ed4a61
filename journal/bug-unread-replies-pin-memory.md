# Unread replies kept seven times their size in memory

**How it showed** (the case `unread-replies-pin-memory`). One connection with 51 MiB of unread replies kept 370 to 393 MiB of a gateway's heap.

**The cause.** A reply of over 8 KiB waits unrendered, and pointed into the store's whole message, with the values of all the other reads of its batch. Replies from the leader did the same.

**The fix.** Such a reply is copied when it is made, if it is under half of its message. So it keeps at most twice what it is charged.

**Tests.** `TestRepliesThatWaitDoNotKeepTheMessageThatBroughtThem`.

**The cost.** One more copy of a reply of over 8 KiB that travels with larger ones.

**Attempts that failed.** Copying only what has to wait was tried. It copies up to 64 MiB under the relay's mutex, and leaves out each connection's first reply.

## The attempt to break it

An independent review attacked one gateway from one host and then from two, on 100 to 3,000 connections that read nothing, for 9 s each: with SCAN, DBSIZE, COMMAND DOCS, small reads among large ones, tracked reads of 10,000 keys, MULTIs of 60 MiB, scripts that return 1 MiB, and long inline commands.
The gateway peaked at 866 MiB and the logs at 668 MiB, and no process that was watched died. The case held again.

A later review did break it, with a reply of many short items. That is [fixed](bug-connections-eat-memory.md#the-attempt-to-break-it), and an unrendered reply now keeps at most an eighth more than its charge.

Index: replies | 51 MiB of unread replies kept 390 MiB
