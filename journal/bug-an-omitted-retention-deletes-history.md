# An omitted line, or an old cluster file, deleted years of postings

Index: the operator's commands | a retention falls only where every file states a shorter one, and `holdout layout` prints what is in force

**Who found it.** An independent model that tried suspected bugs on the real programs. Another, testing upgrades, saw the case before `finish-upgrade`.

**How it showed.** `posting_retention` was raised to 7y on every machine, but not in the operator's own copy. Step 6 of a forced recovery put the output of `holdout layout` on every machine.
After the next restart 0 of 102 postings were left, and status said HEALTHY.

**Cause.** There were four, and each took silence for a wish to delete.

| cause | fix |
|---|---|
| An omitted `posting_retention` was reported as zero, and the leader lowered to the longest report | It lowers only if its own file and every report state one |
| An omitted `id_retention` was reported as 24h, so one leader with a short setting could lower it to that | From format 10 the report says that it is omitted |
| `holdout layout` printed the settings of the file that it was given. That also brought back an old `id_retention`, `min_link_rate` and `[backup]` | It prints the retentions in force, and the other tables as the leader runs with them. It names each difference on standard error, as TOML comments, so `2>&1` does no harm |
| In format 8 postings go with their ids, so a file with `posting_retention = '7y'` and a shorter `id_retention` dropped them | There the retention of ids falls no lower than the leader's `posting_retention` |

| option | verdict |
|---|---|
| Let only a command shorten a retention | It would also stop an old file that states a shorter value and is copied by hand to every machine. But it is a new command, and breaks the documented way to free a full disk. |
| Print the longer of the given and the running value | An old file from before a shortening would silently fill the disks. |
| Make `[backup]` part of the layout | A peer could then make a server write elsewhere. The operator still carries the file, and is told of each line that changed. |
| Have an omitted `id_retention` reported as zero | Zero means "not heard", and a gateway with such a file counts on 24h, which the leader must grant. |
| Shorten nothing while an upgrade is unfinished | A cluster may stay in the old format for weeks, and its disks may fill. |

**A bug of the first fix.** Without a leader it omitted both retentions in any format. A model that tested it rolled one site, printed the file during an outage, and let release 1.4.0 lead with it: 7y fell to 24h.
An omission is safe only once no such leader can come, so before format 10 the command now fails without a leader. The longest value in the files at hand would not do, since all of them may be old.

**Cost.** Deleting the line no longer shortens `posting_retention`. Without a leader, `holdout layout` waits 5 s, and then omits both retentions, or fails before format 10. A leader of release 1.4.0 tells only its retentions, so the other settings are then the given file's, with a note.

**Tests.** `TestARetentionFallsOnlyIfEveryFileStatesAShorterOne` and `TestAnOldFileIsPrintedWithTheSettingsInForce`.
