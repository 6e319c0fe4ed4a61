# With the last log lost, its intact stores could not be used

**How it showed.** The last site's log went back to an old disk, and `holdout recover` refused: no store had the partitions "as of its log". In the cases last-log-lost and recover-ignores-stores the log was emptied, and `recover` went on from a site that had been dropped long before. It set aside stores that held every write. Status named no remedy.

**Cause.** A recovery could go on only from a log, and it knew only of the stores that this log heard.

**Fix.** The command asks every store itself. If a site's stores are whole, and have more than any usable log, the era begins at their position, and that site's log begins there too. Status names this. Stores stop at different positions, so:

- While its log is away, a store keeps in memory what follows the last position at which its site is whole. It can then go back there, also after SIGTERM.
- If no client wrote between two positions, the stores that are behind move up. Each is given that order beforehand, and carries it out only in that era.
- Otherwise they [go back from checkpoints](bug-torn-recovery.md), or it refuses. At first it went on with `--accept-torn`.
- A hold and its payer may lie on either side of a gap, and ending that hold would panic. So each account is made to agree with its open holds, which for an expiry gives just what the log had. Such a state gets a position that no other disk can have.

**Tests.** `TestTheLastSiteGoesOnFromItsStores` follows the runbook, under load and with an old log. Also `TestARecoveryGoesOnFromStoresThatNoLogLeadsUpTo`, `TestStoresWhoseLogDiesKeepAPositionInCommon`, `TestAStoreWhoseLogDiesWaitsAWhileForASilentNeighbour`, `TestAStoreIsAlignedOnlyInTheEraThatItWasOrderedFor`, `TestAnAccountIsMadeToAgreeWithItsHoldsJustOnce`.

**Cost.** Four new operations and two small files of orders; no format. The site's log and stores must run this release. A store whose log is silent for half a second asks its neighbours where they are, and saves nothing more for up to 10 s while one does not answer.

**What was left.** Stores that crash when the log's disk is lost are left at their last flushes, seconds apart. That is [a bug of its own](bug-torn-recovery.md), fixed since.

## The attempt to break it

An independent review followed the runbook with real processes, under transfers and holds that expire, and worked out every balance from the ids that survived. It lost the log twice in a row with two copies; with one mirror long stale;
after and during a move, with the cluster file from before it; with running stores 4 and 5 writes apart; with 13 accounts across an expiry; in formats 5 and 6; with a power cut right after; and with the order failing, a power cut, and a second try.
No balance was wrong, and the only writes lost were those that the command had counted.

It found two faults. Stores that had been restored from different backups, or stood at one index with different counts of writes, could be put together. They are refused now: `TestStoresOfTwoHistoriesAreNotPutTogether`.
And the warning of `--accept-torn` said too little: in a run with 5,152 writes in the gap, the total was off by 1,588, and writes in the gap were lost outright. It now says so.
It cannot name the writes, since one whose id belongs to a store that is behind leaves no record of itself.
A second review read the refusal of two histories, and found no fault.

Index: the operator's commands | intact stores were given up with their log, or out of reach
