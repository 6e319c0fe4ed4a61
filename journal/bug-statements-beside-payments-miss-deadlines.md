# Statements made the payments beside them miss their deadlines

**Who found it, and how it showed.** An independent model testing clients sent 21 payments and 21 statements a second on one connection to an idle demo. A third of the payments failed. Most libraries share one connection among all callers.

**Cause.** A page cannot travel in the stream. To keep the connection's order, a statement waited for the writes before it, and the next write waited for the statement. So the connection got one pair through in 92 ms.

| option | |
|---|---|
| Let writes overtake the statement | It could then show a payment that was sent after it. |
| Read at the position of the earlier write's entry | That entry may hold the later write too. |
| Bound the statement by the log's time | Cursors count in milliseconds, and many postings share one. |
| **Send a bookmark through the stream** | A new read-only command gives the feed's last cursor at its place, and whether the account exists. Postings are only appended, so any later position can answer as of there. |

**Fix.** `gateway/pages.go` sends the bookmark, and hands the pages to a second pipeline that keeps no order. Prices, queues, retries and deadlines so stay written once.
A finished write can now wait behind a page, so the pipeline tells apart what has taken effect from what has been answered, and never takes back the former.
The bookmark needs format 8. Before that a statement waits as it did, and [the connection is slowed](bug-bulk-load-meets-its-deadline.md) instead of refused.

**Cost.** A statement among writes puts a small command into the log. On a connection without writes nothing changes.
The script's payments now have a median wait of 0.04 s. In `BenchmarkSharedConnection`, 200 payments and 200 statements a second wait 0.07 s, and 0.11 s at most.

**Tests.** `TestEveryCommandBetweenPayments`, `TestPagesThatAreFetchedLateShowNoLaterCommand` and `TestAWriteWhoseReplyWaitsBehindAPageIsNotTakenBack`.

Index: availability | each switch between a page and a write cost a round trip; bookmarks
