# An old log led stores that were ahead of it

This also covers the case old-log-condemns-its-stores.

**How it showed.** The last site's log went back to a copy, and its stores did not. The log led again in a term that it had used before, and built on the stores' newer records. Accounts that were opened with 11,200 then held 11,069.
In a later term, the log had its intact stores condemned instead, and overwritten when a dropped site returned.

**Cause.** A store that was ahead of its log counted as a current copy, and one that disagreed with its log was taken to be wrong.

**Fix.** A store's position is [evidence](../internal/voting/README.md#those-who-know-are-heard) like any other, and an operator's word does not overrule it. The log does not lead, and sends such a store nothing that would make it start over.
A leader counts no store that is ahead of it as a copy. Only a forced recovery gives those writes up. This needs no new format.

**Tests.** `TestAStoreThatIsAheadStopsItsLog`, `TestStoreOfAnotherHistoryIsNotFed`, `TestACopyOfADiskLeadsAnotherTerm`, and `TestOldDisksAtEveryLog`, which puts the right log back and audits every account.

**Cost.** A store that has followed another history of the same era is no longer replaced by itself. It keeps the logs that hear it from leading until an operator stops or empties it, or forces a recovery.

## The attempt to break it

An independent review put back only the last site's log, with no witness and no gateway running, and vouched for it while its stores were down. When they returned, nothing was answered, and `holdout recover` went on from them with every write.
By the code, a log that had outgrown its stores would have passed them for its own in that recovery. That is [fixed](bug-recover-picks-the-short-history.md).

Index: old disks | an old log led stores that were ahead of it, and money vanished
