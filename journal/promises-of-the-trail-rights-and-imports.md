# What the trail, rights and imports promise

An independent model took these from the three pages and their changelog fragments, and then tested them on the real programs. All need format 10.
They are numbered from P355, to follow the list that was made for release 1.4.0, and they replace the last three sections of [the earlier list](promises.md).

The verdicts are of commit 299d021a. What broke has been mended since: [Parquet](bug-parquet-turns-debts-into-billions.md), [times in seconds](bug-deadlines-in-seconds-release-every-hold.md) and [the trail](bug-trail-misses-changes.md). Two cases could not be, and the manual now excepts them: a refusal that a crash of its gateway overtakes (P358, P361), and a payment of a history that its client passed over (P387).
After a restore or a forced recovery, P379 and P384 [no longer hold as they stand](bug-import-repeats-a-cursor.md): a plain RESEND works, and nothing can be dated.

## The trail

| # | promise | stated exceptions | source |
|---|---|---|---|
| P355 | Each operation, backup, export, import, audit and reconciliation leaves an entry with its time, user, address, command, arguments and outcome. The outcome is `ok`, the error, or `unknown` after a crash. | Plain reads, tools that contact no process, and a command that succeeds with nothing to ask. A modified tool can misreport. | docs/trail.md, changelog/trail.md |
| P356 | Each search on the dashboard leaves an entry. | None. | docs/trail.md |
| P357 | Each change in the file of users leaves an entry. | One change can stand in several rows. | docs/trail.md |
| P358 | Each refused login and each NOPERM leaves an entry. Past 100 in a minute at one process, an entry `refusals` counts the others. | A NOPERM that a script caught. Once 5,000 entries wait, refusals are only counted. | docs/trail.md |
| P359 | No secret, unknown user's name or key's value is recorded. | None. | docs/trail.md |
| P360 | `holdout export trail` writes the entries of a period, oldest first, from the cluster or from a repository. | Arguments and errors are cut at 1 KiB. The cluster needs a leader. An export cannot show that entries are missing. | docs/trail.md |
| P361 | A process syncs an entry to its folder before it acts, and no action waits for the log. | If the disk fails or takes 2 s, the process still acts, and status warns. | docs/trail.md |
| P362 | An entry reaches the leader within 5 s of its outcome. | The cluster must be writable, and the process must reach the logs' admin addresses. | docs/trail.md, changelog/trail.md |
| P363 | A forwarded entry is replicated and backed up like a posting, and follows `posting_retention` and `--keep-postings`. | As for postings. | docs/trail.md |
| P364 | A user may begin 600 searches and exports a minute at each process. | They are refused once 5,000 entries wait there. | docs/trail.md |

## Rights

| # | promise | stated exceptions | source |
|---|---|---|---|
| P365 | What a user's rights forbid gets NOPERM, in scripts and under RESEND too, and leaves the id unspent. Keys are not affected. | Any writer can spend an unused id. | docs/rights.md |
| P366 | With `--allow restrict`, the role `payments` may make an ALTER that loosens no floor, limit or ceiling, keeps the zone, and moves no state towards `open`. | Repeats are not judged again. | docs/rights.md |
| P367 | `restrict` can give an UNLIMITED account a negative floor only down to its available balance. | None. | docs/rights.md |
| P368 | `--allow force` permits FORCE, and `--allow resend` permits RESEND without AT. | None. | docs/rights.md |
| P369 | With `--debit`, a user may open, alter, pay from and change the holds of only matching accounts, even by a refund or a repeat. | None. | docs/rights.md |
| P370 | With `--read`, a user may read only the accounts that match or that it may debit. | Refusals and UPTO can reveal a payee's existence, state and room under its ceiling. | docs/rights.md |
| P371 | Such a user's LOOKUP needs either account of the first leg, or an id that the user decided. An unknown id gives nil. | None. | docs/rights.md |
| P372 | Its statements omit the balances of unreadable accounts, and its WATCH does not watch those. | None. | docs/rights.md |
| P373 | It is refused the feed, FIND, ACCOUNTS, exports, audits, reconciliations and seals. | None. | docs/rights.md |
| P374 | Patterns are those of ACCOUNTS, and may total 8 KiB. A writer can have `--read` only with `--debit`, and an admin neither. `holdout user list` shows the rights. | None. | docs/rights.md, changelog/rights.md |
| P375 | A user with rights cannot log in until format 10 is active. | An earlier release's `holdout user` drops such users from the file. | docs/rights.md |
| P376 | ALTER's MEMO stands in its posting and in LOOKUP. | None. | changelog/rights.md |

## Moving

| # | promise | stated exceptions | source |
|---|---|---|---|
| P377 | A cluster that was made with `--import` stays importing through restarts and restores, until `holdout resume-expiry`. | None. | docs/moving.md |
| P378 | While it is importing, no hold expires, and only a later posting ends a period. | None. | docs/moving.md |
| P379 | Meanwhile every write of accounts or holds gets UNAVAILABLE, except an import and RESEND AT, which need the role `read-write`. | None. | docs/moving.md |
| P380 | `holdout import` gives each account and open hold the values of its row, from CSV, JSON lines or Parquet, in any order, and as a spreadsheet saves it. | A cell is trimmed unless an apostrophe precedes it. | docs/moving.md, changelog/moving.md |
| P381 | Nothing is written if a row is malformed or repeated, a column is unknown, a hold's account is missing, or an account's `held` is not the sum of its holds. | None. | docs/moving.md |
| P382 | Values are as ACCOUNT and LOOKUP give them. Missing ones take the defaults of OPEN and HOLD, or 0, and `amount` defaults to `held`. | None. | docs/moving.md |
| P383 | An interrupted import can be run again. | It fails at an account or id that exists with other values. | docs/moving.md |
| P384 | RESEND AT dates a MULTI's postings, starts its holds' EX, and chooses the day for limits. | None. | docs/moving.md |
| P385 | Such a MULTI gets ERR and is undone if it would make a posting in the future or before the newest. | None. | docs/moving.md |
| P386 | Retention counts from the import, and not from the dates. | None. | docs/moving.md |
| P387 | Repeats of the history succeed, so it can be sent again from its start. | It must be sent oldest first. | docs/moving.md |
| P388 | `holdout resume-expiry` ends the import for good, and releases overdue holds. | None. | docs/moving.md |
| P389 | A retry of an imported HOLD gets IDCONFLICT, and moves nothing. | None. | docs/moving.md |
| P390 | `holdout export ledger` writes every account and open hold at one position of the log, needs an admin, and gives a file that can be imported. | Postings, settled ids and keys do not move, and an imported hold's `refundable` starts at 0. | docs/moving.md, changelog/moving.md |

## Verdicts

| # | verdict | evidence |
|---|---|---|
| P355 | Held | About 100 runs of tools, with an outage, a forced recovery and four kinds of signal. Under faults, 29 exports left exactly 29 rows. |
| P356, P364 | Held | Of 620 searches, 600 ran and were recorded. The backlog of 5,000 was not tried. |
| P357 | **Broken** | A file of users that is pushed again after a rollback leaves no entry. One user's long patterns cut other changes out of the entry. |
| P358 | **Broken** | Retiring a gateway loses its count of refusals, and a crash loses a NOPERM that the leader decided. About 30 other refusals were all recorded. |
| P359 | Held, with two leaks that the user must cause | A secret that is typed as a site's name is recorded. So is a key's value that a script puts into an error of its own that begins with NOPERM. |
| P360 | Held | Three formats, both bounds of a period, and a repository before and after a prune. |
| P361 | **Broken** for a NOPERM of the leader's | Its reply leaves before the sync. A failed file gave the warning, and the entry was still forwarded. |
| P362 | **Broken** for the count of refusals | It waits for up to a minute. A plain refusal took 0.2 s. |
| P363 | Held | Two restores and a prune. The prune dropped two entries from between snapshots that were further apart than the retention, as it would postings. |
| P365, P369, P370, P371, P373 | Held | 2,112 attempts by three users in eleven ways, 216 races against an admin, 18 runs of tools, and redis-py in RESP2 and RESP3. A NOPERM of the leader's did not yet discard its MULTI. |
| P366, P367, P368 | Held | Eight forbidden ALTERs, each alone, in a script and under RESEND. FORCE and RESEND worked where allowed, but not out of an UNLIMITED account. |
| P372, P374, P376 | Held | 84 patterns agreed with ACCOUNTS on 470 names. The rest was tried by single commands. |
| P375 | Not tested | |
| P377, P378, P379 | Held | Through the loss of a leader and a gateway, and a restore by time. |
| P380 | **Broken** | Negative 32-bit integers in a Parquet dictionary gain 2^32. Of 109 variants of CSV and JSON lines, none was misread. |
| P381 | **Broken** for a damaged Parquet dictionary | Its checksum is not checked. The checks across rows were not tried. |
| P382 | Held to the letter | A deadline in seconds is taken as 1970 without a warning, so the hold is released on going live. |
| P383 | Held | 540,761 rows came in exactly, through five faults and a second run. |
| P384, P385, P386 | Held | 200,000 dated payments, with and without the loss of the leader. The day for limits was not checked. |
| P387 | **Broken** | A payment that met an outage cannot be sent again, since later ones have passed it. |
| P388, P389 | Held | 5,910 overdue holds were released, and 300 payments that needed their money at once succeeded. |
| P390 | Held | 29 exports under load and 11 faults equalled the feed. 2,631 rows with hostile names moved in three formats, and 1,200 later commands got the same answers. |

Index: what the tests and readers found | 36 promises of the newest features, and the first independent test of them
