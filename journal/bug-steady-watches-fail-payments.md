# Steady WATCH groups make the payments on their connection fail

**Fixed from format 10, by [the last section](#the-second-fix-an-exec-refers-to-its-watch).** The first fix remains for formats 8 and 9.

**Who found it.** An independent model testing the clients' commands.

**How it showed.** On an idle demo, one connection sent 30 groups of WATCH, MULTI and EXEC a second, and 30 payments. Of those payments, 6 to 23% got UNAVAILABLE.

**Cause.** An EXEC carries the time that its WATCH read. So `awaitWatches` stops reading the connection for a round trip at each EXEC, and a client that sends more than one group in a round trip falls behind until its deadlines pass.

**Fix.** The groups give way, [as scans do](bug-scans-cost-a-round-trip.md). If a client keeps its pace, and a command that would stop its reader has used three quarters of its deadline, that command is refused.
Two other commands stop the reader, and follow the same rule: an EXEC that changes the connection's settings or flushes scripts, and an XREAD with BLOCK. The second also needed [a fix of its own](bug-blocks-hide-a-backlog.md).
A patient client is only slowed, and commands that have waited through a long outage keep their whole deadline.

| beside 900 payments in 30 s, on the demo | failed payments | median wait | longest wait |
|---|---|---|---|
| 30 groups a second | 0 | 3.6 s | 4.9 s |
| the same, with a GET and a payment before each MULTI | 0 | 4.1 s | 5.3 s |
| 300 groups a second | 0 | 7.0 s | 7.5 s |
| 30 MULTIs with CLIENT SETNAME a second | 0 | 3.8 s | 4.9 s |
| 30 blocking XREADs a second | 0 | 4.8 s | 6.6 s |

These options were weighed and not built:

| option | why it lost |
|---|---|
| Refuse at a third of the deadline, as for scans | The payments would wait less, but [a batch of groups that takes 8 s to send](bug-slower-batch-is-still-refused.md) would be refused again |
| Drop a WATCH that is still unanswered at its EXEC, and take both to happen at one instant | That is wrong if a read lies between them. If the EXEC ends as UNKNOWN, the WATCH could not be answered OK either |
| An EXEC that refers to a WATCH earlier in its stream | The leader would have to keep what each WATCH saw, across failovers too. This is what would remove the round trip |

**Cost.** Each such command reads the clock once more. One that was 7.5 to 9.6 s old could still run before, and is now refused if its client keeps its pace. Payments do no more work.

**What it left.** Such a connection fell seconds behind, and an idle cluster refused its excess EXECs.

**Tests.** `TestWhatStopsTheReaderGivesWayToPaymentsUnlessItsClientIsPatient` fails without the fix.

## Larger backlogs

An independent model testing the fix found that it does not hold for these. With 300 groups a second, at least 58 of 900 other payments failed. With 60 groups of 2 KB, payments were over 36 s late. The likely cause is a full socket, which hides how long a command has waited. It also saw EXECs refused after less than 6 s.

## The second fix: an EXEC refers to its WATCH

The third option was rejected because the leader would have to keep what each WATCH saw across failovers. That guess was wrong. The gateway gets the WATCH's reply anyway, before that of the EXEC. So the leader's memory can be a mere cache.

Each WATCH carries a random token. The executor keeps what the latest saw, under that token and the WATCH's chain. An EXEC whose WATCH is unanswered names the token, and follows through the stream at once. If the leader finds nothing, after a failover or 32,768 later numbers, it defers the EXEC and all behind it. The gateway then sends it again with the WATCH's reply, as before.

The chain is part of the key because a WATCH is a read, which a gateway may take back and repeat. A stray copy that ran later than the answered one would hide a write between the two. Taking back begins a new chain, so the stray copy is never found.

**What failed.** At first every EXEC pulled its WATCH from the read path into the stream. During an outage such an EXEC would end as UNKNOWN, where it used to get nil, and `TestExecFailsIfItsWatchDid` caught that. So a connection that has not written for a second lets its EXEC wait for the WATCH, for up to 0.5 s. Its reader goes on meanwhile.

| one connection, with a payment before each group, on the demo for 10 s | failed commands | median payment | slowest |
|---|---|---|---|
| 300 groups a second | 0 | 0.09 s | 0.14 s |
| 60 groups of 2 KB | 0 | 0.08 s | 0.13 s |
| 100 groups that only read | 0 | 0.08 s | 0.12 s |

Each is one run on three cores, where a payment alone takes about 0.08 s.

**Cost.** Nine more bytes in each WATCH, and up to 2 MiB at the leader. A WATCH whose deadline passes after its EXEC has left gets UNAVAILABLE, and that EXEC may still run. It does so only if nothing that it watches has changed.
The reader still waits at an EXEC of over 1 MiB, and at one that changes the connection's settings.

**Tests.** `TestAPaymentBehindAnEXECWaitsForNoWATCH`, `TestWATCHGroupsLeaveWithoutAnyReply`, `TestAnEXECIsSentAgainWithItsRepliesIfTheLeaderHasLostItsWATCH`, `TestPipelinedWATCHGroupsMissNoWriteThroughLossAndChangesOfLeader` and `TestATransactionFollowsAReferenceOnlyToAWATCHOfItsChain`.

Index: availability | steady WATCH groups made the payments on their connection fail, and then late
