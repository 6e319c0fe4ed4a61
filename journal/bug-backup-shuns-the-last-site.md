# A backup passed over the only current site

Fixed.

**How it showed.** Two of three sites had lost their logs, and their stores ran on. The last site took writes, and the runbook said to take a backup. `holdout backup` failed, and with `--leaderless` it saved a stale copy that had none of the 40 accounts.

**Cause.** The command had four attempts, and to spare the leader it counted that site as having failed twice already. Two stale sites therefore used up all four. `--leaderless` gave up on being current after the first failure, and then took whichever site it had tried least.

**Fix.** Every site is tried once before any is tried again: first those that seem to follow the leader, then the leader's own, and then the rest. The number of attempts grows with the number of sites.
`--leaderless` settles for less only after all of that has failed. It then takes the furthest copy, and says so if it must pass one over.
More attempts alone would have cured the plain backup, but each stale site costs a wait of 5 s, and `--leaderless` would still have chosen a stale one.

**Cost.** `--leaderless --from SITE`, for a site that is cut off from a live leader, now waits for four attempts, which is about 20 s, and not for one.

**Test.** `TestABackupBesideStaleSitesReadsTheLeadersSite`.

## A backup to a URL

`holdout backup s3://bucket/monday` made a local folder named `s3:`, and called the backup complete. The two functions through which every backup's path passes, `backup.Take` and `backupfile.Open`, now refuse a path that begins with a URL's scheme. `TestAURLIsNotTakenForAFolder` covers both.

Index: the operator's commands | beside two stale sites a backup failed or was stale, and a URL was taken for a folder
