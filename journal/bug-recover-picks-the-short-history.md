# A forced recovery went on from the old disks

An independent review of [the defences against old disks](bug-two-old-disks.md) found this, by following their refusal's advice.

**How it showed.** Two of three sites came back on snapshots while all else was down, and were wrongly vouched for. They led for a few seconds, and took no write. The third site returned, and the cluster rightly refused, and named `holdout recover`.
That chose an old disk, said that the third site "would catch up, and vote again", and lost an acknowledged transfer which that site had.

**Cause.** Recovery assumed one history in each era. It chose the latest term, which was the old disks'. And it took a committed position to stand for every position up to that index, so the true log passed for a part of the short one.

**Fix.** It passes over a log that has fewer writes in all than another of its era knows to be committed. A committed position stands only for earlier terms, and only for its own if the founder has heard of another history.

**An attempt that failed.** At first a log's count of committed writes came from the stores. After a crash they stand behind their log, and one run of the case chose the old disks again. The log now counts for itself.

**Tests.** `TestARecoveryPassesOverALogThatLacksCommittedWrites`, `TestARecoveryDoesNotKeepAStoreThatContradictsItsLog`, `TestASurveyCountsTheWritesThatOnlyTheLogKnowsToBeCommitted` and `TestWhatASuccessorKeeps`.

**Cost.** Beside two histories, a site that is merely behind, in an earlier term, is set aside and refilled. If both histories took writes, some are lost whichever is chosen.

## The attempt to break it

Only its author's: the case, with a short history that was longer than the true one and with one that was shorter.

Index: old disks | after old disks had led, a forced recovery went on from them, and showed no loss
