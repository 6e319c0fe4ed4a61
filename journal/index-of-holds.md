# Each store indexes its own open holds by payer

## The problem

A wallet's customers could not see their pending payments. A hold is stored under its id, and an account has only the sum that it holds. A statement does not help, since a hold can be older than every posting that is kept.
A third of the peak's writes are steps of holds, so an index must cost little for a hold that ends within seconds. It must also cover holds from older formats, and page through an account that has a million.

## The options

| option | result |
|---|---|
| A list in the account's record | Every payment would carry it, without bound |
| The index of statements | It has no deletions, and is ordered by number and not by id |
| Records in the payer's partition, which the logs derive | One store could answer. But every hold would cost two more effects at every log and store, and copies, backups and the scrub would carry them. Older holds would need a pass through the log. Not built |
| A store's own index, with the partition first in its key | A partition could be dropped in one deletion, but a query would seek 256 times. Not built |
| **A store's own index, with the payer first** | Chosen. Nothing but the store knows of it, as with the index of expiry. A query asks every store of one site, and the log merges their pages |

The log first reads the account, and asks no further if it holds nothing.

The entries in memory have since [moved into the segments and the write-back lists](bug-a-run-of-holds-stalls-all-writes.md). At first, an entry waited in a map by payer that had a B-tree for each payer with several, and went to Pebble in the same batch as its record. A hold that ends before that write-back costs one insertion and one deletion there.
That is needed because the write-back lists are in no order. To search those would take time in proportion to the recent holds of all accounts. A reader takes a copy-on-write snapshot of its payer's entries *before* it opens its view, so an entry that moves to Pebble meanwhile is seen in at least one of the two.

Two details would have been bugs:

- An ADJUST must leave the entry's first index alone. Otherwise a write-back could take the hold's record without its entry, and after a forced recovery the ADJUST never comes again.
- An entry in memory has the hold's number. An id can be forgotten and used again while the end of its earlier hold is still in the buffer.

A database of release 1.3.0 is indexed in the background, and its store refuses HOLDS until that has ended. The flag that says so is a field which that release cannot decode, so it cannot add a hold behind the index's back.

## Its place in a connection

A statement is answered as of a bookmark, so the writes behind it need not wait. No bookmark tells which holds were open, and postings do not have deadlines.
Our first version therefore treated HOLDS as a SCAN, of which a connection has one under way. The test of every command between payments showed what that means: a client with one connection would get one HOLDS through in two round trips.

Now HOLDS is an ordinary read among reads. Among writes it is read ahead, and the leader confirms at its place that the payer's record is unchanged. That suffices, since whatever changes a listed pair makes a posting of the payer. It is read again in its turn only if the payer has changed.

## Measurements

`BenchmarkHolds` reads a page of 50 from a random place among one payer's holds, on a store with the least memory and its files in memory. These are three runs on three cores of a busy machine, in µs:

| open holds of the payer | as applied | all in Pebble |
|---|---|---|
| 1,000 | 36 to 39 | 102 to 108 |
| 100,000 | 280 to 463 | 104 to 216 |
| 1,000,000 | 603 to 649 | 503 to 686 |

The work is one seek and 50 reads of records at any size. We take the rise for those records leaving Pebble's cache, and have not profiled it.
A payer whose holds have just ended by the hundred thousand is slower until the next write-back and compaction, since a reader passes their stale entries. That is not measured.

Through a gateway and redis-py, with two sites of two stores on those three cores and no delay, 200 pages each, in two rounds, in ms:

| p50 and p99 | HOLDS of the large payer | HOLDS of a payer with 100 | STATEMENT |
|---|---|---|---|
| 100,000 open holds | 4.1 and 6.6; 4.8 and 6.7 | 3.5 and 5.6; 4.4 and 7.3 | 3.5 and 6.1; 3.3 and 5.8 |
| 1,000,000 | 7.4 and 29.9; 5.4 and 7.6 | 5.4 and 10.9; 4.6 and 6.4 | 3.9 and 5.6; 3.2 and 5.2 |

The first round at a million came 8 s after they had been opened. Both tables are of the first version, with one tree.

### What a hold costs

The load was 15,000 writes a second that were all steps of holds, on 100,000 accounts, for 25 s, with five sites on three cores. The five stores took 0.50 to 0.58 cores without the index, and 0.63 to 0.72 with one B-tree for all payers.
We had guessed 0.4 µs for an operation on that tree. It took 1.25, nearly all in misses of the processor's cache, and the index was 20% of a store's profile. That version is the commit "Add whole card holds, HOLDS and spending limits" (97113dd6).
With the map it is 14% of one such profile, or about 2.3 µs for a hold's whole life at each site.

Keeping only a queue until somebody asks would make it nearly free for a cluster that never uses HOLDS. We did not build that, since the first HOLDS after a quiet time would have to sort all that had queued.

## A bug that it uncovered

500 pairs of TRANSFER and HOLDS on one connection broke the protocol. Equal commands that are read ahead share one text, and the outbox kept any text of 8 to 16 KiB that it had sent as a spare buffer, and wrote later replies into it.
Scans have shared their previews since release 1.3.0, but four tries with SCAN did not show it there. The gateway's tests had only short replies. The outbox now reuses only what it has made itself.
