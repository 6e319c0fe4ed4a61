# Exports, reconciliation and audits

**The problem.** Finance needs all balances at one instant, the postings of a period, and proof that the two agree. The cluster must go on serving meanwhile.
At 650 million accounts none of this fits in memory, and a run takes long enough to be interrupted.

## Where the commands read

| option | verdict |
|---|---|
| From a backup | It gives one instant for free, and loads no gateway. But it needs an admin, a copy of all the data, and a new backup for each instant. |
| From the stores, by the admin requests of a backup | It is the fastest. It also needs an admin, and ties the commands to the stored formats. |
| Through the gateways, with XRANGE, ACCOUNTS and ACCOUNT | Chosen. The role `read-only` is enough, and the audit then checks what clients are really told. |

The dashboard's search goes the same way, with the viewer's own login. So it needed no rule of its own about who may see an account.

## All balances at one instant, without a snapshot

ACCOUNTS is no snapshot, and stores keep old versions for only two seconds. But a posting has the balances after it, and its amount gives those before it.
So an account's first posting after the instant tells what it had then, and an account without one has not changed.

| option | verdict |
|---|---|
| `STATEMENT account BEFORE instant COUNT 1` for each account | It needs no local state. But it costs a search of the index and a random read for every account, and has no answer for one whose postings are all after the instant. Not built. |
| Read the feed from the instant on into a local table, and correct each page of accounts by it | Chosen. It reads only sequentially, and the audit is the same code started from the oldest posting. |

The feed is read to its end after each page, which tells an account that has not changed from one that changed just before it was read.

**A mistake, found by reading before the first test.** The first version added an old account to the totals when its first posting was seen. If that posting came after the account's page, the account was counted twice.
Only postings up to the instant add to the totals now. `TestBalancesAreOfOneInstantThoughTheLedgerIsBusyAndTheJobIsInterrupted` makes new postings during every call.

**A bug, found by an independent test.** Without `--from`, a command noted the oldest posting and then asked for the page that begins with it. In a cluster older than its retention, that posting
could lapse in between, and 1 run in 25 failed with TRIMMED. The first page is now asked for from `-` (`TestASpanFromTheOldestOutlivesItsFirstPostings`).

**A period that had not ended.** The same test exported a period, set the clocks back by 3 s, and exported it again: 3 rows became 25. The commands had trusted TIME, which goes back with the clocks.
Only a later posting proves that a period is over, since the time of postings never goes back. An idle cluster has none, so there the commands demanded a minute's margin. That was [not enough](bug-closed-period-gets-postings.md), and the log now closes the period.
A floor for later postings that TIME raises would close that too. It was not built, because one reading of a clock that is far ahead would then hold up the time of all postings.

## Resuming

One Pebble database holds a job's records and its state, and one batch saves both. A Parquet file cannot be appended to or cut short, since its index is at its end.
So every format is written in parts, one for each checkpoint, which are joined at the end. That costs a second pass over the file, and spares a second mechanism for the text formats.

## Text in a spreadsheet

An apostrophe goes only before a value that would run as a formula. Putting one before every id of digits would keep Excel from rounding it, but every other reader of the file would then have to strip it from ordinary ids.
`holdout reconcile` refuses an id such as `1.23457E+17`, since the digits are gone.

## How fast

These are single runs on two cores of a busy machine, which the commands shared with a demo of one site. `holdout bench --accounts 500000 --writes 40000 --reads 0 --duration 25s --pipeline` had made 1.58 million postings.

| command | seconds | its own CPU seconds | peak memory, MB |
|---|--:|--:|--:|
| export of postings as Parquet (42 MB), CSV (212 MB), JSON lines (526 MB) | 7.5, 8.0, 8.9 | 8.1, 8.2, 8.8 | 189, 92, 93 |
| export of 500,000 balances | 5.7 | 2.2 | 139 |
| audit, with its records in an indexed batch of Pebble | 31.0 | 27.6 | 322 |
| audit, with a map in front, and each page's records read on all cores | 20.7 | 16.7 | 374 |
| reconciliation of 700,000 rows, at first | 32.9 | 33.7 | 498 |
| the same, without a new `strings.Replacer` and a call to the progress bar for each row | 13.7 | 14.6 | 450 |

So an export reads about 200,000 postings a second, and an audit about 130,000 until it turns to the accounts. The peak makes about 170,000, so **on two cores an audit cannot keep up with the peak.**
An export costs the same in all three formats, which points to go-redis, since it allocates each of a posting's two dozen strings. No profile was taken.
A whole retention at the target size, 25 billion postings, would take days. Reading several ranges of the feed at once is the next step, and has not been tried. Nor has any ledger larger than this one.

The same file was also rewritten in 67 ways, as people and spreadsheets save it. One was misread: lines that end with a carriage return alone looked like one long header with no rows. That is now refused, and so is a row called "Total".

## The roofline

The ceilings here are computed from the measured runs above, and from [those of the feed](feed.md#a-reader-that-is-behind).
An export takes 5.1 µs of CPU for a posting, so two cores of its own would allow 390,000 a second. It reached 210,000 while it shared them with the cluster.
A whole audit takes 10.6 µs for a posting, which would allow 190,000 a second, and it reached 76,000.
No command that reads in one stream can pass the roughly 800,000 a second that one reader got on four cores. Even at that rate, 25 billion postings take almost nine hours.

Index: running it, and changing it | exports, reconciliation and the audit: all balances at one instant without a snapshot
