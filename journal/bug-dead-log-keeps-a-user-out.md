# A dead log kept a user out

**Who found it.** An independent model testing [the fix for removed users](bug-removed-user-is-admitted.md). That fix, d89ed521, caused it.

**How it showed.** A user was removed by mistake, a log died, and the older file was put back everywhere. The user still got WRONGPASS, while `holdout cert status` called the gateway up to date.
A user whom release 1.2.0 adds while a log is down meets the same, since a file without a serial counts as the oldest.

**Cause.** A process kept each log's last file until that log showed another, which a dead one never does.

**Fix.** A process notes when it or any log exchanges a file for an older one. Files up to that serial are then in doubt. It asks their logs every second, and forgets the file of one that does not answer, until that log returns.
`holdout cert status` now reports a process that refuses users because of a log's file, and names the log.

| option | why it lost |
|---|---|
| Forget the file of every log that does not answer | The death of the only log that has a removal would let the user in again |
| Forget all when the process's own file changes | It does nothing for a process that missed both copies, or if the log dies just afterwards |

If only the dead log ever had the newer file, nothing shows that it was taken back, so it stands. `cert status` says so, and any change with `holdout user` supersedes it.

**Cost.** One short connection a second to each log whose file is in doubt. A log that returns with an old file also raises that doubt.

**Test.** `TestTheFileOfADeadLogCountsOnlyUntilItIsTakenBack`.

## A user whom the earlier release adds

We tried this lead on real processes in format 8. This release's `holdout user` made a change, a log was killed, and release 1.2.0's command added a user, which drops the serial.
The user could write while the log was down, and got WRONGPASS once the log was back with the earlier file. `holdout cert status` said that the log lacked the latest users, that the gateway refused some because of that log, and what to do.
Copying the file to the log cured it within 5 s. With this release's command the user was never refused.

**It is no bug.** The gateway has a file without a serial, and a log shows one with a serial that lacks the user. It sees exactly that if it has missed the first removal after an upgrade, and then it must refuse.
A list of removed users in the file would tell those two apart, but would admit a user whom the earlier release had removed. It was not built.
The refusal takes both a log that has missed the file and the earlier release's command, which the manual has the operator replace before an upgrade.

Index: availability | a dead log's file of users outlived the return to an older one
