# A stale or empty backup was called complete

**How it showed.** `backup --leaderless` read a site that was cut off, and saved 100 of 5100 as "complete" and "sound". In the case empty-backup it read stores that had just started on empty disks, and saved nothing.

**Cause.** With the flag it did not look for a leader, and the manifest had no place for the doubt. A store that was never fed offers all its partitions, at index 0.

**Fix.** It asks for a leader all the same, and first tries for its position. A backup that does not cover that has `may_lack_writes` in its manifest, and `backup`, `verify` and `restore` say so. Stores that were never fed are left out.

**Tests.** `TestALeaderlessBackupSaysWhetherItMayLackWrites`, `TestStoresThatWereNeverFedAreNoCopy`.

**Cost.** With no leader, the backup first waits 5 s for one. In format 5 the manifest's checksum leaves the field out, so that release 1.0.0 can still read it.

## The attempt to break it

An independent review read the change, and found nothing. It ran no variation.
