# A backup after a move counted settled ids twice

**How it showed.** Just after a move, `holdout backup` printed 39,137 settled ids where about 23,500 were expected. The next backup's count fitted, and the money was right in both.

**Cause.** The archive of ids may have a record twice: for a while after a salvage has appended it again, and until it lapses if a move or a rebuild brought it twice. The export wrote both, and the tally counts what the files have.

**Fix.** The export leaves out an id that it has sent already. The format is unchanged, so older backups still verify, with their old counts. `TestABackupHasEachSettledIDOnce` counted 120 of 100 before.

**Cost.** A hash of each id, and some tens of megabytes at most while a partition is exported. To keep that bound it remembers only a partition's first 1,048,576 ids, so a larger one can still have repeats. A restore takes the repeats as before.

## The attempt to break it

An independent review read it. No id can be left out that is not in the file already: the fingerprint is 128 bits of SHA-256 over the key's length, the key and the value, and the set is new for each file and each attempt.
The printed count could still be false, for a large partition or a backup by release 1.0.0. Above 1,048,576 ids in all, or before format 6, the command now says "at most" (`TestABackupsCountOfIDsIsCalledABoundUnlessItIsExact`).

Index: the operator's commands | a backup after a move counted settled ids twice
