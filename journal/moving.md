# A ledger moves in with its dates, and out as one file

Index: commands and scripts | `export ledger`, `import` and RESEND AT, and the state in which a cluster takes them

## The problem

A wallet that tried Holdout could not bring its old ledger along. OPEN cannot give an account held money, a state, spent sums or a balance below its floor. HOLD cannot give a hold what it has already paid. And every posting was dated today, so statements began on the day of the move.

## The importing state

A posting's time never goes back, so one live payment would shut out all history still to come. The cluster therefore refuses other writes until an operator ends the import.
The flag is in `Times`, which every entry, store and backup carries already, so failovers and restores needed no new code. The cluster file only seeds the log's first entry, and can go on saying `import = true`.

Three things had assumed that postings are made in the present. We found each by reading the code, and each has a test that fails without its fix.

| what assumed it | what would have happened | now |
|---|---|---|
| The floor of the postings' time follows the clock, at most twice as fast | It would have overtaken a slow import. Afterwards an idle cluster would have needed half a year to close the last year | It stands still, and jumps once at the end |
| The first posting after a restore steps its time by up to 10 s | The rest of an import with `--at` would have been "before the newest" | A dated posting takes no step. So a cursor that a restore gave up during an import can be made again, and its reader does not get FORKED. That was [a bug](bug-import-repeats-a-cursor.md), and such postings are now refused |
| A new hold lasts a second, so a store's answer proves that none is overdue | A payment just after the import would have got a final NOFUNDS, for money in a hold that came overdue | No answer proves anything until the stores have the import's last entry |

## Dating a command

| option | verdict |
|---|---|
| Pass a time to each place that reads the clock | Every payment with limits would test for it |
| Set the clocks back for the whole MULTI | A key's EXPIREAT would land in the future |
| **Set back the skew and the clock of the holds around each money command** | Chosen. Nothing else knows of dates. A key's EX counts from the present |

A mistake in `RESEND AT` discards its MULTI. As an error within EXEC, which other mistakes are, it would have let the rest run as ordinary writes.

## Sending rows

| option | verdict |
|---|---|
| OPEN, HOLD and ALTER under RESEND AT | They cannot state sums, `captured` or `paid`, and ALTER would spend ids and add postings |
| Build the stores' files, as a restore does | It needs an admin and a stopped cluster, and cannot be mixed with history |
| **A command IMPORT for each row, whose arguments are the row's cells** | Chosen. One parser serves the importer, the gateway and the leader. Parsing it four times is about a tenth of the servers' CPU |

An account opens with its available and held money together, and each hold's posting sets its part aside. So the audit needed no change.
An account that lacks some of its holds must be told from one that another file gave other values. Its record of the opening therefore keeps how much was to be held, and each hold carries its payer's total as a bound.

The original HOLD's fingerprint depends on its EX, which no row has. So a retry gets IDCONFLICT, and not the first answer.

## Checking a file

Rows come in any order, so the checks across rows are two joins. The work directory of the audit could have done them, but its caches take about 500 MB and fill only slowly, so memory would have grown with the file. A merge sort with runs of 4 MiB is 160 lines.

The importer must trim cells, since spreadsheets pad them, and yet a name may end in a space. So the export puts an apostrophe before such a value, which readers remove already. Package csv drops the carriage return of a CRLF even within quotes, so a value with one is written in base 64.
A row must have exactly the header's width, and an unknown column is refused: a misspelt `daily` would otherwise lift every limit unseen.

## How fast

`bench/moving` ran with the importer and a cluster of one log, one store and one gateway on the same three AMD EPYC cores, of a machine whose other cores were busy. A fifth of the rows are holds. The rates include reading and checking.

| | rows a second, at 1 to 4 million rows | MiB at 0.2 to 0.4 million | at ten times as many |
|---|---|---|---|
| import CSV | 131,000 to 193,000 | 86 to 89 | 87 to 92 |
| import Parquet | 109,000 to 213,000 | 102 to 111 | 106 to 108 |
| import JSON lines | 142,000 to 146,000 | 89 | 90 |
| export CSV | 238,000 to 308,000 | 64 to 66 | 64 to 67 |
| export Parquet | 187,000 to 337,000 | 132 to 149 | 164 to 198 |
| export JSON lines | 188,000 to 259,000 | 63 | 63 |

The small files ran at 82,000 to 203,000. So the target of 200,000 for an import is missed on three cores. A row costs the importer 3.7 µs of CPU, the log 4.6, and the store and the gateway 2.1 each. The profiles are flat.

On six cores of the same busy machine, four imports of a million rows of CSV ran at 159,000, 219,000, 221,000 and 225,000 a second, and one of four million at 207,000. Parquet ran at 156,000 and 194,000, and JSON lines at 124,000 and 187,000. Exports ran at 174,000 to 257,000, and one to Parquet took 220 MiB. No run was made on a quiet machine.

**On twelve cores of its own the target is met,** in one run each at one and four million rows. CSV came in at 204,000 to 242,000 rows a second, Parquet at 224,000 to 236,000, and JSON lines at 206,000 to 213,000. The exports ran at 203,000 to 316,000.

| change, each at a million rows of CSV | gain |
|---|---|
| Read, check and sort on three goroutines | The reading fell from 3.1 to 3.7 s to 2.1 to 2.3 s, while the machine was at its busiest |
| Look for carriage returns a buffer at a time, and parse plain digits without strconv | 5.4 to 5.6 s became 4.8 to 5.0 s in all, in three alternating runs |
| Eight connections with twice the rows each | None |
| Fetch no record of an opening for an account with holds, as an experiment | 5.4 and 5.8 s became 5.1 and 5.4 s. Not kept, since fetching it only for an account that exists would give accounts a second round of fetches |
| Parse JSON lines on several cores | None that shows on three cores, where CPU is the limit |

A plain payment tests one more flag. In seven alternating runs, `BenchmarkTransfer` took 2,640 to 2,960 ns before and 2,540 to 2,840 ns after.

## What was tried on real programs

- An import of 300,000 rows into a secure demo with its delays went on through the loss of its leader and then of its gateway, and made exactly 300,000 postings. An export that lost its store began anew, and gave the same rows.
- The state outlasted a restart and a restore from a repository, and its end outlasted a restart with `--import`.
- Of 77 variants of a file as people and spreadsheets save it, 28 gave the same rows, and 47 were refused with their cause. The other two had lost a value or all rows on purpose.
- A hold that release 1.3.0 granted has no `paid`. It is exported as empty, and is 0 once it has been imported.
