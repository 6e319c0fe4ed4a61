# Trying rights, the trail and imports from outside

**Problem.** Only their authors had tested these three. A model that wrote none of them tried each from the contract's text, on secure demos with one store a site and an encrypted repository in a directory.

## What was wrong

All three faults were in the trail, and each has a test that failed before its fix.

| fault | cause | fix |
|---|---|---|
| **The backups' secret key stood in the trail.** `holdout backup URL --recipient AGE-SECRET-KEY-...` fails, and was recorded whole, for every admin to read | Only a URL's password and six flags were left out | Such a key is cut from all arguments and errors |
| A read-only user could add `export trail`, `export ledger`, `import` or `audit drain sea` with the outcome `ok`, under its own name | `CLIENT REPORT` checked only the action's first word | A gateway takes only the whole names of the tools that use it, and a successful import only from a role that may import |
| One mistyped secret left 17 rows | The tool asked all processes for the layout outside its action, so their refusals had no common id | Those requests have the command's context |

## What we left

- **Three quick `user add`s gave five rows,** because processes read the file at different moments, and each compares it with the last that it saw. An id made of the new file alone would give at most three. But the row that won might skip a file, and then show a user as added and never as removed. A repeated change is the lesser harm.
- A `finish-upgrade` with nothing to do leaves no entry. It has only read.
- A script that returns the text `NOPERM ...` is recorded as a refused `eval`. It counts towards the limit of 100, as any wrong login does.
- A modified tool can still misname an action that is refused at an admin address, or report an export that it never made. The user is always its own.

## What held

| tried | result |
|---|---|
| 31 runs of `holdout`, as an admin, a reader or a monitor | The right user, action, arguments and outcome within 5 s, and nothing for plain reads |
| secrets as values of keys, arguments of scripts, names of users and wrong passwords | None was recorded |
| 350 refusals at one gateway, which was then killed | 95 rows in a minute that had earlier refusals, and a count of 255 after its restart |
| 40 refusals across the leader's death | Each once |
| a refusal with all sites paused, and its gateway then killed | Answered in 5 ms, and recorded once |
| a killed backup | One row, `unknown` |
| a refusal and a new user without a leader, and then a forced recovery | Those two rows and the recovery's. No earlier row was lost |
| an export from the repository, and from a cluster restored from it | The same 189 rows as the cluster's. The seal had not changed, and the audit passed |
| 1,140 forbidden commands as six users with patterns: plain, in a MULTI, in a script, under RESEND and as local reads | All got NOPERM, but for 15 scripts that we had given too few keys, which got ERR. The seal had not changed, and the id was unspent |
| `restrict`, `force` and `resend`; the dashboard and seven tools under `--read` | As the manual says |
| 24 bad or odd files, and 76 variants of a good one | No file was misread. Each that was refused had its cause named. Dates and numbers in a locale's form are refused |
| IMPORT and RESEND AT as `payments` with every right, as a reader, outside `--debit`, and in a cluster that is not importing | Refused, and no money was made |
| RESEND AT with limits, ceilings and holds | Sums fell on the dated day, and an overdue hold came off them when the import ended |

We did not try an object store, a rolling upgrade, a failing disk, or any of this under load.

Index: security | an independent test of rights, the trail and imports: a secret key in the trail, and two lesser faults
