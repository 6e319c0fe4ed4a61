# A restore mixed two backups

**How it showed.** One store was restored from Monday's backup, `restored_from` was changed, and the other was restored from Tuesday's. Each held 2400, and the cluster served 3200.

**Cause.** The backup's id was checked only during the restore, and all restored stores start at one position.

**Fix.** A folder keeps the id in the file `restored-from`, and refuses a cluster file with another. A caller names it in its hello, and a peer with another refuses, which covers machines with different files.

**Tests.** `TestAFolderKeepsTheBackupThatItWasMadeFor`, `TestPeersThatStartFromDifferentBackupsRefuseEachOther`, `TestARestoredClusterStillCallsAnEarlierRelease`.

**Cost.** Release 1.0.0 refuses such a hello, and logs that. In format 5 the caller then calls again without the id, so two backups are told apart only by processes of the new release. A folder that 1.0.0 restored takes the id of its first cluster file.

## The attempt to break it

An independent review restored two sites with real processes of release 1.0.0, rolled each process forward, back and forward, and raised the format. Writes resumed after every step, and every balance was right.
A backup of mixed stores is refused, since it compares their positions in full. But [a recovery from the stores](bug-recovery-with-stores-ahead.md) could mix them, and that is fixed.

Index: the operator's commands | a cluster served a mixture of two backups
