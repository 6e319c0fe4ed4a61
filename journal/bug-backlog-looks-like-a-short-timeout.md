# A backlog that drains looks like a short timeout, and one gateway starves

**Who found it.** The model that worked on [the return at the peak](bug-return-at-the-peak.md), from the gateways' metrics in a run at a quarter of the size.

**How it showed.** After a stall of a few seconds, one gateway served about 4% of its load and refused the rest for 150 s. Its slowest write waited 159 s. Meanwhile the other two served everything within about 0.2 s.
For a long time we had read the late writes, and the millions of requests that were never sent, as a plain lack of cores. They came to about a third of the load, which should have pointed to one gateway in three.

**Cause.** A gateway whose clients time out aims at a shorter queue, so that its answers still come in time. It took the gap between two attempts of a payment for their timeout.
But a backlog on the client's machine arrives faster than it was made. In a second run, with the windows logged, a timeout of 1 s was read as about 215 ms.
That gateway then aimed at a queue of 60 ms, while busy cores added about that much. Its window carried 10,000 writes a second of the 12,500 on offer, where it had just carried 30,000.
So it refused commands, and each refusal prolongs what the gateway believes of the timeout. We logged only that milder case, which lasted 6 s, and infer that the long one had the same cause.

**Fix.** The estimate is the longest that the client can have waited. It counts from the earliest time at which the first attempt can have been sent, which the gateway already knew.

**Test.** `TestABacklogThatDrainsQuicklyShowsNoShortTimeout` fails without the fix. In three runs at full size with this fix and those of the cache, no request was left unsent, where 22 to 55 million had been.

**Cost.** Clients whose timeout really is short are not recognised while their sockets are held back. An independent model found that clients with timeouts of 150 and 250 ms still recovered within 2 s of a burst.
The gateway's table of payments takes 2 MiB more.

**Not changed.** We considered ending the haste of a window that stays at its least. On a thin link that window may itself be the cause of the queue, so its clients would time out again.

Index: replies | a timeout of a second was read as a fifth of that, and one gateway refused its clients for minutes
