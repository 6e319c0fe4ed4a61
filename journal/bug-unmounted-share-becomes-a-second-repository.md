# An unmounted share became a second repository

**Who found it.** A model that searched the code for places where the unknown counts as fine. An independent model then showed it on the real programs.

**How it showed.** A site restarted without its share. Its log made a repository in the empty mount point, and status said HEALTHY. When the other site was lost, the real archive ended.

**Cause.** Every log made a repository wherever it found an empty location. A directory that vanished later was also listed as empty, and made again by the next write.

**Fix.**

- No server makes a repository. Nothing can be restored before the first snapshot, so nothing is lost by leaving that to `holdout backup`.
- That command refuses if a log has seen a repository there, or if no log answers. From format 8 on a log notes the location in its folder, so this also holds after every machine has restarted without the share.
- Once a repository in a directory is open, each request counts only if `repository.json` is still there.
- Status reports a log that archives but finds no snapshot where others find one. That is a second repository which 1.2.0 has made.

**What we did not do.** Logs could have gone on making repositories in S3, where emptiness is certain. But two machines with different endpoints would then have the same fault.

**Tests.** `TestALogMakesNoRepositoryInAnEmptyMountPoint`, `TestNoSecondRepositoryIsMadeWhereALogHasSeenOne`, `TestAShareThatIsGoneIsNeitherEmptyNorMadeAgain`, `TestAClusterThatRestartsWithoutItsShareMakesNoSecondRepository`, `TestStatusTellsWhatCannotBeRestored`.

**Cost.** A repository that was deleted on purpose needs a new location. Each request to a directory takes one or two more `stat` calls.

Index: backups | a log without its share made a second repository on its own disk
