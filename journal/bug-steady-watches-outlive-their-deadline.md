# Steady WATCHes or INFOs outlived their deadline

**Who found it, and how it showed.** An independent model testing the clients sent 20 groups of WATCH and EXEC, or 30 INFOs, and as many payments a second at a fixed pace. Payments were answered after up to 39 s, with a deadline of 10 s.

**Cause.** Both make the connection's reader wait a round trip, so the backlog grew where nobody counted it.

- [The fix for bulk loads](bug-bulk-load-meets-its-deadline.md) restarts deadlines unless a backlog keeps growing. It saw neither the input that the parser had, nor what had come since the last read, and took a connection with an empty queue for one that keeps up.
- We first took INFO for the same fault, but it still waited 16 s. It waits for its status outside the pipeline, so the time that later commands spent in the socket never counted.

**Fix.** After such a wait, the backlog includes all that has come, and a connection whose commands are half a second old counts as behind. The wait for a status counts too.
An INFO also takes the connection's last status, if that was asked for at least 250 ms after the INFO came.

| | failed payments | longest wait |
|---|---|---|
| beside WATCH groups | 137 of 700 | 6.7 s |
| beside INFOs | 0 of 1,050 | 0.8 s |

**Cost.** A client that sends more than one WATCH group in a round trip, without waiting for replies, is refused again, as in release 1.2.0. One that waits is only slowed.

**Tests.** `TestTheBacklogBehindAnAwaitedAnswerIncludesAllThatHasCome`, `TestABacklogThatGrowsInTheReaderShowsAClientThatKeepsItsPace` and `TestINFOsThatHaveFallenBehindShareARoundTrip`.

Index: availability | a backlog behind WATCHes or INFOs grew unseen, and commands were answered long after their deadline
