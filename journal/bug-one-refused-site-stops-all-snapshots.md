# One site that could not use the repository stopped all snapshots

**Who found it.** An independent model testing the operator's tools.

**How it showed.** S3 refused the credentials of the site that did not lead. `holdout backup` and the snapshot after a gap always chose that site, and gave up. The leader's site archived the log, but nothing after the gap could be restored.

**Cause.** A failure that only an operator can mend ended the whole snapshot, although it concerned one site.

**Fix.** Such a site is passed over, and the command says so. The snapshot fails once no site is left, with each site's reason. The same goes for a store with other recipients, or one that denies the request. We did not simply retry as for other failures, since a mistake that all sites share would then be reported only after 90 s.

**Test.** `TestASnapshotIsTakenOnlyWhereTheArchiveCanFollowIt` revokes the credentials of all sites, and then of all but one.

**What an independent test of the fix found.** The snapshot gave up at once if the remaining sites were briefly away. It now waits for them as usual (`TestASiteThatIsAwayIsWaitedForThoughTheOthersAreUnfit`).

**Cost.** A backup that succeeds no longer proves that the first site it tried is set up rightly. It never did for the others.

Index: availability | one site that could not use the repository stopped all snapshots
