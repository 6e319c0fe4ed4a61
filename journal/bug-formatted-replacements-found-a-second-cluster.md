# Status blamed the true site for a cluster that was formatted by mistake

*Since then, [`holdout format` asks its peers](format-asks-its-peers.md).*

**Who found it.** An independent model that followed the commands' own advice after disasters.

**How it showed.** Four sites were destroyed while sea was without power. Their replacements were prepared with `holdout format`, and founded an empty cluster. When sea returned, status said that it had most likely come back on old disks, and advised starting it on empty folders. That left none of the 40 accounts, and a healthy cluster.

**Cause.** Status took the side with the later terms for the restored one. That guess is about two branches of one history. A cluster that begins from nothing has the earliest terms of all.

**Fix.** Each log now tells its *origin*, which is the first entry that its cluster committed. The lineage already has it, and its random mark differs between two clusters. Status guesses by terms only if both sides tell the same origin, or neither knows one. Otherwise it names no side to stop, gives the writes of each, and says to empty nothing.

`holdout recover` had the same fault: it chose between the two by terms and counts of writes. It now refuses until `--from` names a site.

| option | verdict |
|---|---|
| `holdout format` asks the other machines whether the cluster exists | The only survivor is off, so nobody can tell it. |
| `holdout format` draws a new id for the cluster | Each founder is formatted by itself, so they would not agree on one. |
| Blame the side with fewer writes | Clients can write to the empty cluster for any length of time. |

**Cost.** A log that was recovered from its stores, or that began in format 5, does not know its origin. Beside old disks that do, status no longer guesses.

**Tests.** `TestLaterTermsProveNothingAgainstAClusterThatBeganFromNothing`, `TestOnlyTheOperatorChoosesBetweenTwoClusters` and `TestLogsHaveOneOriginJustIfTheyWereFormattedTogether`.

## The other comparisons of histories in a recovery

A review listed the places that compared marks without `History.Compare`.

| place | now |
|---|---|
| the side of a witness in status, a store's proof of one history, and the stretches that an era keeps | They call `Compare`, and accept only `Contained`. No result changes. |
| `Era.Keeps`, for an earlier term than a committed stretch's | It stays. It asks whether a log has had nothing *released* that the era lacks, and the end of such a log may be an uncommitted entry that no history contains. A log joins an era only if `Era.Had` also holds for its committed position, and that calls `Compare` with the founder's lineage. |
| `lacks`, in the count of lost writes | It stays. It decides only whether two counts are of one leader, and reports a loss if they are not. |
| a checkpoint's chain of redo files | It stays. It compares whole positions, marks included, within one database. |

Index: old disks | beside replacements that were formatted by mistake, status advised emptying the only copy of the ledger
