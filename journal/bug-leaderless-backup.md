# A stale or empty backup was called complete

**How it showed.** `backup --leaderless` read a site that was cut off, and saved 100 of 5100 as "complete" and "sound". In the case empty-backup it read stores that had just started on empty disks, and saved nothing.

**Cause.** With the flag it did not look for a leader, and the manifest had no place for the doubt. A store that was never fed offers all its partitions, at index 0.

**Fix.** It asks for a leader all the same, and first tries for its position. A backup that does not cover that has `may_lack_writes` in its manifest, and `backup`, `verify` and `restore` say so. Stores that were never fed are left out.

**Tests.** `TestALeaderlessBackupSaysWhetherItMayLackWrites`, `TestStoresThatWereNeverFedAreNoCopy`.

**Cost.** With no leader, the backup first waits 5 s for one. In format 5 the manifest's checksum leaves the field out, so that release 1.0.0 can still read it.

## The furthest copy could be of a history that was given up

We found this by reading the code. Sites were ranked by index alone, but a site that has not heard of a forced recovery can have a higher index than the new era has reached. Its backup would have the writes that were given up, and none of those since.

A store's inventory now gives its whole position and the latest era that it knows, and the backup leaves out each store whose position the latest of those eras did not keep. `--from SITE` still reads it, since that is how an operator saves such writes.
Ranking by era first would have been simpler. We did not build it, because it passes over a site that has not heard of the era but has more of the kept history, and it still falls back on the wrong history.

A store of 1.1.0 gives no position, so it is ranked by index as before. `TestACopyThatARecoveryGaveUpIsTakenOnlyByName` uses stand-ins for the stores; we did not run the case with real processes.

## The attempt to break it

An independent review read the first change, and found nothing. It ran no variation.

Index: the operator's commands | a stale or empty backup was called complete
