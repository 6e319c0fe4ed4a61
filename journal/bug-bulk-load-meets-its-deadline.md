# A bulk load on many connections meets its deadline

**How it showed.** An independent test sent 500 transfers on each of 400 connections, through a gateway whose links carried 5 Mbit/s. Between 11 and 21% got UNAVAILABLE or UNKNOWN after 10 s.
The same transfers on 16 connections were all served. At 2 Mbit/s, 16 connections of 5,000 transfers failed too.

**Cause.** A bulk load is slowed by leaving its commands in the socket, where their deadline does not run. But the limit on what is read, 8,192 commands, holds for each connection alone.
Enough connections together have more commands in the gateway than it can answer within the deadline.

A pipeline that waits for its own order has the same trouble on one connection. Of 400 groups of WATCH, MULTI and EXEC, an idle demo refused half.

**An option that was not built** was one limit on reading for all of a host's connections, of what its window serves in a quarter of the deadline.
That rate is low just after a start or a failover, so the limit could hold back pipelines that are not bulk loads. It also knows nothing of a connection's own order.

**Fix.** `gateway/patience.go` starts a command's deadline again when it comes within 16 of the front of its connection, as if it had lain in the socket until then.
That does not apply to shorter pipelines, to clients that retry or keep their pace, or to a command that has lived through an outage. Half of `id_retention` still bounds every wait.

**What failed first.** That rule alone left the fronts of 400 connections to expire while they took turns, and a check only at the deadline still lost 412 commands that got their turn just before it.
So a long pipeline's wait in a queue that moves is left out too. The 400 groups now all succeed, in 20 s.

**Cost.** A command of a long pipeline can be answered more than 10 s after it was sent, where it used to be refused.

**Tests.** `TestABulkLoadOnASlowClusterNeverMeetsItsDeadline` and `TestTimeBehindManyAnsweredCommandsCountsOnlyAfterAnOutage`.
The first replaces `TestABulkLoadIsNotReadFasterThanASlowClusterAnswersByItsDeadline`, which counted the commands that had been read, and so assumed the other fix. It has the same load, runs six times as long, and allows no failure.
The old bound of 10,000 commands in the gateway still does not hold: 30,982 wait after 5 s, and up to 122,466 later. The test bounds what is at the cluster, what is read in the first 5 s, and each connection's time without an answer.
`TestNoCommandOfABulkLoadOutlivesTheLongestWait` bounds the wait of each command that has been read, including its time in the socket.

**The fix spared a client that it should have shed** (steady-client-outlives-its-deadline). An independent model testing commit 2ba62ea3 sent 21 ACCOUNTS and 21 payments a second at a fixed pace. Payments took up to 75 s, with a deadline of 10 s.
A connection counts as paced only after 2 s in which nothing waited, so one that was behind from its start stayed a bulk load.
`Profile.Outruns` now tells when commands have trickled in and the backlog has reached three times that of its first second, and no deadline starts again until that backlog ends. Trickling alone would not do, since a bulk load with a small window trickles too.
In two runs of the script 20 and 131 of 294 payments failed, and the longest waited 10.1 s. The cost is that a bulk load which is written slowly, with no window, looks the same and meets its deadline.
The test is `TestOnlyAClientThatWaitsForRepliesHasItsDeadlinesRestarted`.

**Why the manual's deadline has an exception for long pipelines.** Release 1.2.0 promised both that every command is answered within the deadline of its arrival, and that a bulk load is never refused. No gateway can keep both.
Of the 400 groups above, each WATCH must follow the EXEC before it, so they take 20 s, and all arrive at once. At 10 s the last one must be refused or be late.
We chose late, as that release already did for a command that waits in the socket. The exception is therefore this fix's cost. A pipeline of up to 16 commands never has it, and `TestNoCommandOfABulkLoadOutlivesTheLongestWait` bounds it.

**The lead that 5,418 pipelined requests took over 11 s under faults.** The lead names no plan or seed. An independent model's load, with pipelines of up to 2,600 commands, ran again for 75 s under kills, pauses, cuts and handovers, and its checker passed all 67,708 commands.
Forty took over 11 s, and at most 11.5 s. All were served, and all were in one pipeline of 2,511 whose replies never paused for over 0.9 s. No command in a pipeline of up to 16 took over 1.7 s. So what repeats is that exception.

Index: availability | a gateway read more of a bulk load than a slow link carries in 10 s
