# Serving the feed at a gateway

[The manual](../docs/feed.md) has the rules, and [postings-archive](postings-archive.md) tells how the leader and the stores find a page. This entry is about the gateway's side.
All figures are from `holdout demo --stores 1` with its delays, and `bench/feed` at the entry point nyc. The cluster, the load and the readers shared four cores of a busy machine, so a gateway had one shard.

## The problem

A reply may have 10,000 postings, and a read takes a round trip of 26 to 46 ms. A reader that waits for each page thus gets under 400,000 postings a second, by arithmetic, and the goal is 750,000.
With the usual COUNT of 100 it gets 2,700, and could never keep up with a busy cluster. Thousands of readers may also wait at the end of the feed, and every reply must be linearizable.

## How a query travels

| option | why not, or why |
|---|---|
| As SCAN does: the session waits for each page | Not built. It is the least code, but a library that shares one connection would get 30 statements a second, and each would hold up the payments behind it. |
| In the stream, as other reads behind a write do | Not built. The reply would enter the log. |
| **As a read in its connection's pipeline, which asks for further pages by itself** | Pipelined statements travel side by side. Only a change between writes and pages costs a round trip. |

A reply of several pages has several positions. It still has one place in its connection's order, because postings are only appended: that of its last page going forward, and of its first going backward.
When a connection takes its reads back, the reply starts again. Keeping the pages would let a statement be older than the read before it.

## A reader that is behind

One reader read 2.3 million postings once, on an otherwise idle cluster. The three versions took turns, three times, each in a gateway that had just started.

| version | postings a second, COUNT 10,000 | COUNT 100, one run |
|---|---|---|
| every reply is a query of its own | 133,000, 133,000, 130,000 | 2,700 |
| and eight pages are fetched ahead, into a cache by number | 748,000, 772,000, 627,000 | |
| and the next reply is rendered while the client parses the last | 810,000, 841,000, 782,000 | 102,000 |

The first row is far below the arithmetic. Such a reply is charged to the budget for large reads by its rendered size, which is six times what crosses the network.
Rendering takes 450 to 580 ns a posting, and its profile is flat. A shortcut for short lengths made no difference that the noise would show.

**A wrong guess.** We expected the prepared reply to give over a million, since rendering and parsing took about 6 ms each and now overlap. It gave a tenth more.
We then blamed the 2.5 MiB that one host may have under way on a shard's heavy path. But a gateway with four shards has four times that, and was no faster on the same four cores. The reader's own parsing and the shared cores are what is left.

**A larger gateway was slower.** At the peak on 32 cores, `bench/history/run` gave each of three readers 294,000 to 395,000 postings a second, whatever its distance from the leader.
A rendered reply was charged to the budget for the gateway's own work, and a page to that for large reads. Both are divided among the shards, and rise only slowly beside other clients. Our four-core runs had one shard and no other client, and so showed neither.
The least rates of those budgets were also below the peak, so a reader could have fallen behind for as long as payments were delayed. The feed now has two budgets of its own, which still give way to payments.

| one gateway with `GOMAXPROCS=16`, and so four shards; 1.5 million postings; alternate runs | postings a second |
|---|---|
| the shared budgets | 482,000, 590,000, 638,000 |
| the feed's own | 790,000, 776,000, 718,000 |

**A wrong measurement.** The benchmark first started again whenever it reached the end, and so partly measured the cache. It now reads once.

The cache knows postings only by number, so it must never judge a cursor. It serves only a cursor at which this gateway has seen a reply, or the feed, end within the last second.
That one rule also tells a reader who goes on from one who jumps, works for a pool of connections, and fetches nothing ahead of a reader so slow that the pages would expire.
One case needed more. `XRANGE T-N`, where `T-(N-1)` is a real cursor, is how older clients page. But after a fork it may also be a lost posting's own cursor, so up to the last fork it goes to the leader.

## The roofline

These ceilings are computed from the costs that were measured above. One core renders 1.7 to 2.2 million postings a second. A reader that parses a page of 10,000 in 6 ms can take 1.7 million.
If the two overlapped fully, one reader would get 1.7 million, and if they took turns, 830,000. We measured 782,000 to 841,000, which is half of the ceiling.

## Readers that wait

| option | why not, or why |
|---|---|
| Each reader asks again every few milliseconds | Not built. A thousand readers would make 40,000 queries a second. |
| The leader pushes the last cursor to the gateways | Not built. It needs a new message, and a reader would still have to confirm the leader before it could answer nil. |
| **One confirmed poll for the last cursor, shared by the gateway's readers** | A poll that finds nothing new wakes nobody. The readers that it does wake share one page. |

| 1,000 readers at 100 payments a second, one run each | behind at p50 and p99, ms | the gateway's CPU in 5 s |
|---|---|---|
| the poll is shared, and each reader fetches for itself | 176, 509 | 3.1 s |
| the page is shared too | 166, 230 | 2.5 s |

The price is a second round trip before a waiting reader has its postings. `$` is read by a query of the reader's own. A shared poll could leave after a payment that the client made next, and the reader would then miss it.
A connection with a write that was answered UNKNOWN does not use the shared poll either, since that write must not take effect after a later command has.

**What three such readers add to a payment's p99 could not be resolved on four cores.** At 5,000 payments a second it was 71, 53 and 61 ms without them, and 59, 59 and 70 with them, in alternate runs.
At 15,000 a second, where the cores were full, it was 70, 96 and 95 without them, and 100 and 225 with them; a limit on disk space ended the third run. The readers were 220 to 470 ms behind at p99.

On the idle cluster, a STATEMENT's p50 and p99 were 36.8 and 40.2 ms, and a BALANCE's 36.7 and 39.9, over 432 of each. Those statements were in the kernel's cache.

## ACCOUNTS

A store keeps a partition's accounts in the order of their names, and SCAN's cursor must fit in a JavaScript number.

| option | why not, or why |
|---|---|
| Store accounts in the order of their hashes | Not built. It changes a released format. |
| Read the whole partition for each page, and keep the lowest hashes | Not built. At 650 million accounts every page would read 2.5 million. |
| Put the last name into a long cursor | Not built. Libraries parse a cursor as a 64-bit integer. |
| **The cursor is the top of the next account's hash, and the store remembers its name** | A page costs only its own accounts. A store that does not know a cursor walks one partition to find it, which works because accounts are never deleted. |

That walk is not charged for. A client that makes up cursors can keep a store's worker for heavy reads busy, though no payment waits for that worker.
Two accounts of a partition may share a cursor's 45 bits. A store that has to search then goes back to the first of them, and some names are listed twice.

Index: on disk | how a gateway serves the feed and statements: reading ahead, one poll for all who wait, and the cursor of ACCOUNTS
