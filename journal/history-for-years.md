# History for years

**Problem.** Statements and refunds ended with the window for retries, after 35 days. Customers refund at 90 days, and regulators ask for seven years. A longer `id_retention` would cost memory in every log for ids that nobody retries.
So postings got a retention of their own, a refund can cite a posting, and a repository keeps postings without their snapshots.

## Two horizons

Each entry has the distance between the two horizons, which is zero and takes no byte unless the setting is used. Stores drop records by the horizon of their kind. The tests' generator of postings gives ids half the retention, so a store that goes by the wrong horizon fails them.
A `posting_retention` below `id_retention` in one file is refused. Between files the longest of each counts, and postings never go before ids.

## Where the sum of a payment's refunds lies

It lay under the payment's id, and was swept with it. It must now outlive the id, and any number of later uses of that id.

| option | |
|---|---|
| under the id, with a list of all its uses | Needs no further fetch. But a payment and its refund in one batch write the record without reading it, so every script would have to fetch it for each name. The list has no bound |
| under the id, and moved aside when the id is used again | The same blind write, and two homes |
| **under the number of the payment's first posting** | The number is new, so a blind write is safe. Chosen |

The record of an id does not tell its format, and making it tell would cost each plain payment. So a LOOKUP or a refund fetches both keys, of which one is absent.
A key made of a number cannot be checked against a dispute before its batch runs, which [was a bug once](bug-quick-refund-writes-into-a-dispute.md). The executor now refuses such a write itself. The record of an ended hold had the same hole, unnoticed.

**When it may go.** Postings lapse by the uptime of their entry, which is unknown while the entry is open. A margin would have rested on how long an entry can stay open. Instead such a record says that it does not know yet, and the sweep a second later fills that in.

**Holds.** A payment by a hold that had a refund with DRAWS is no original once the hold is forgotten. The posting named the hold only by its id, which may have been used again. So a capture, or a POST on a hold, now also has the distance to the hold's first posting: one to five bytes, which readers do not see. A plain transfer has nothing new.

**The audit** would have charged a refund with AT to the latest use of the id, and failed sound books. So a refund of a forgotten id has one more pair, `original`. We first added it only to the plain definition of a posting's pairs, and not to the gateway's fast copy of that. The seals of a cluster and of its repository then differed, which is how the test found it.
The audit still checks no refund whose original's id has been used again. That would take a second record for every payment.

## Fetching the cited posting

A block can have tens of MiB, and the leader cannot know its size beforehand. So the store answers with only the cited command, and leaves even that out if it passes the limit that the key states. The refund is then deferred and pays, as for a long value.
The answer has the time at which the block lapses, since the store may be at an earlier position than the executor, which may have swept the sum already.

A script declares only names. We could have deferred it with the number that it needs, one round for each refund. Instead the gateway looks for cursors in its source and arguments, if the word REFUND is there too. Without that word, ids such as `1799415980962-7` would have cost each script a fetch.

Under RESEND the original has a new cursor, so its refund could never have been sent again as it was. If the cited number now belongs to another posting or to none, and follows a fork, the refund goes by the id.

## Postings without their snapshot

Prune has no key, so it can only keep objects or delete them. Blocks of postings therefore lie in layers of their own, each one unbroken run, with its cursors in the manifest. The ids and the index, which are over half of a snapshot, go with it.

| what stays in place of a manifest | |
|---|---|
| the manifest, or all its layers of postings | With hourly snapshots, each list repeats 840 layers. Seven years of them are about 11 GB, which every prune would read |
| only one snapshot in each retention | Deletes a copy on the word of another, so it needs a read-back and a proof that both are of one history |
| one index for the whole repository | Two prunes at once lose an update, since the storage has no compare-and-swap |
| **the layers that two later snapshots do not have** | Infers nothing, and each list expires by its own snapshot's age. Chosen. Each whole snapshot costs another copy of what the cluster still has |

Prune used to write nothing before it had deleted, for the sake of a full repository. The lists must come first, so if they cannot be written it deletes the old log and tries again.

**Which history.** After a forced recovery or old disks, two snapshots have different postings under one number. The reader works back from the end, and takes a run only if it has the cursor that the next run names as its predecessor. Behind a hole nothing vouches for a run. There it takes the latest, cut at any later era's fork. A snapshot of a history that old disks gave up can still be taken there, if no true one follows it before the hole.

**Where a hole begins.** Strictly, a missing posting may have the time of the last one that is kept, and then no period could include that one. So the hole begins at the snapshot's time of day, which is wrong only if the clocks were then set back.

## Speed

These are runs of `bench/archive/run 1 10` on two cores of a busy machine with AMD EPYC cores, from an encrypted repository in a local directory. The goal was 200,000 rows a second.

| thousands a second | at first, one run | now, 1 million | now, 10 million | MiB, 1 million | MiB, 10 million |
|---|--:|--:|--:|--:|--:|
| Parquet | 170 | 326, 334 | 312 to 344 | 245, 259 | 306 to 320 |
| CSV | 195 | 364, 386 | 419 * | 165, 171 | 156 * |
| JSON lines | 133 | 273, 313 | 331 * | 154, 163 | 153 * |
| seal | 613 | 602, 680 | 654 to 707 | 156, 160 | 150 to 152 |

\* One run on eight cores.

The goroutine that writes had 4.6 of an export's 6 µs. Rows are now made by the one that reads, Parquet gets them 256 at a time, and plain texts pass by the standard encoders. Those three were measured only together.

A seal of a running cluster, which shared the two cores, read 140,000 postings a second at 8.3 µs of CPU each. We blamed go-redis's allocations, and took its raw replies instead: 150,000 and 7.6 µs, since it reads those line by line too.
With a connection of its own, and parsing as the bytes arrive, it reads 298,000 to 328,000 at 3.2 µs. It took 90 MiB for 0.45 million postings, and at most 96 for 2.8 million. Exports and audits use the same reader.

**Not measured:** a repository on a distant S3, and one with years of lists. A prune reads every list, which is 2,555 small objects for seven years of daily snapshots, and 61,000 for hourly ones.

Index: running it, and changing it | postings that outlive their ids and their snapshots; refunds by cursor; the speed of exports and seals
