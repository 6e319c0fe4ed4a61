# A bulk load on many connections meets its deadline

**Open.** No answer is wrong, and release 1.1.0 fails more of the same load.

**How it showed.** An independent test sent 500 transfers on each of 400 connections, through a gateway whose links carried 5 Mbit/s. Between 11 and 21% got UNAVAILABLE or UNKNOWN after 10 s.
The same transfers on 16 connections were all served. At 2 Mbit/s, 16 connections of 5,000 transfers failed too.

**Cause.** A bulk load is slowed by leaving its commands in the socket, where their deadline does not run. But the limit on what is read, 8,192 commands, holds for each connection alone.
Enough connections together have more commands in the gateway than it can answer within the deadline.

**Attempts.** None was built. The next thing to try is one limit for all of a host's connections, of what its window serves in a quarter of the deadline.
That rate is low just after a start or a failover, so the limit must be measured at the peak, where it could hold back pipelines that are not bulk loads.

**Test.** `TestABulkLoadIsNotReadFasterThanASlowClusterAnswersByItsDeadline` is expected to fail.
