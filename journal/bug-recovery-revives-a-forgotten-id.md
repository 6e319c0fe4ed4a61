# A recovery revives a forgotten id, and a new payment with it is taken for a repeat

**Who found it.** An independent model that tested [the check for reused ids](bug-resend-swallows-a-reused-id.md) on the real programs.

**How it showed.** LOOKUP said that the id `rent` was forgotten, so a standing order used it again. The last voter died, and that write got UNKNOWN. After a forced recovery and `holdout resume-expiry`, its retry got the old payment's reply and moved nothing. The landlord had 100 of 200, in both runs.

**Cause.** Going back revives each id that lapsed in the lost history, for as long again as that history took to forget it. Only a RESEND was checked for this, and a write without an answer is not resent.

**Fix.** The check no longer asks whether a command is a RESEND. Every command that meets such an id gets the error, until the id has lapsed again. When expiry resumes, the log keeps how far the lost history's horizon can have come, in `Times.Revived`.

We had held back because each client that retries would have to know the error. That was a wrong guess. An id is in doubt only if its age at the fork, plus the time from there to the resumption, reaches the retention. It is then older than `id_retention` by the clock, and the manual has clients stop retrying before that.

| option | why it lost |
|---|---|
| Forget those ids when expiry resumes. Not built | The log cannot tell the lost history from the outage after it. A client that counts only writable time, as the cluster does, would pay twice |
| Answer UNAVAILABLE or UNKNOWN, which all clients know. Not built | A true retry would go on until the id lapsed, and then pay twice |
| Keep the fork's time after the pause, and go on comparing with it. Not built | A refusal has no posting number, so each later one would count as from before the fork. A second, short recovery would also put every id before it in doubt |

**Cost.** Up to two fields of format 10 in each entry after a recovery. A retry that is older than `id_retention` by the clock can get the error, where it got its first reply. LOOKUP still gives that.

**What failed.** The first version doubted every id of a backup that is older than its retention. That breaks a promise: ids do not age in a backup, so a retry after a late restore gets its first reply. The second version spared only backups of earlier formats, and still broke it for new ones.

An independent model then found two more faults on the real programs. CAPTURE and RELEASE answer their own repeats, and had no check. And in a cluster that was younger than its retention the pause counted twice, so a timely retry got the error. The log now keeps the uptime of the fork, which made the formula simpler. Its third find was that a long pause made a timely restore count as a late one, so that is now settled once the cluster is writable.

**What is left.** So only a RESEND is checked after such a restore, and the runbook's lookup is the guard for the rest. A cluster that died at its backup, and one that ran on for a whole retention without another, leave the same files. A recovery in format 9 is treated alike, since that format does not keep the time of a fork across a change of leader.

**Tests.** `TestALongPauseDoesNotMakeARestoreALateOne`, `TestTheEndOfARevivedHoldIsNotTakenForARepeat`, `TestALongPauseInAYoungClusterRefusesNoTimelyRetry`, `TestAnIDThatALostHistoryHadForgottenIsNotTakenForARepeat`, `TestALossOfAWholeRetentionCastsDoubtOnOpenHoldsAndOnNothingLater`, `TestAForkWithoutATimeRefusesNoPlainRetry` and `TestABackupThatIsOlderThanTheRetentionAnswersRepeats`. `TestARESENDIsNotTakenForARepeatOfAnIDThatItsHistoryHadForgotten` had demanded the wrong answer of a plain retry, and now demands the error.

Index: the books | after a recovery, a payment that reused an id which the lost history had forgotten was taken for a repeat
