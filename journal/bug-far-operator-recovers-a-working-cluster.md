# From far away, a working cluster was recovered

**Found by** an independent model testing clients and access, on real processes.

**How it showed.** ash led with the witnesses, cut off from dal and from the operator, who was 360 ms from the entry points. A plain `holdout recover` went on from dal, and lost 209 acknowledged payments.

**Cause.** An admin request takes three round trips. The check for a leader gave each gateway 1 s, and took silence for "no leader". The survey and the fence gave it 3 s, so the same gateway counted as running and fenced.

**Fix.** A longer wait alone would leave a gap, since a gateway's status takes longer than its other answers. So the survey now asks for it, and a gateway that runs but does not give it stops the recovery. After the operator has agreed, each log and gateway of the survey must say again that it knows of no leader.

There is now one limit, `admin.Patience` (3 s), for every silence on which a command goes ahead:

| place | what a second's silence did |
|---|---|
| `backup --leaderless` | It passed over a site with more writes, and said nothing. |
| The warning before a drain or a removal | There was none, and so no question either. |
| The check of a backup's repository and recipients | It skipped a slow log. |
| `finish-upgrade --ignore` | It missed a slow process of an old release in the ignored place. |
| Finding the leader, `vouch`, and the wait for writes after a recovery | They failed. |

`safe-to-stop`, `layout follow` and the check before `scrub --trust` keep their second, because they refuse or wait on silence. So does a backup that has a leader, since any site that reaches the leader's position will do.

With 3 s for each round, one hung log would have let the search for the leader miss an election. Each log is now asked at its own pace.

**Tests.** `TestASlowGatewayIsNotTakenToKnowOfNoLeader`, `TestALeaderlessBackupWaitsForADistantSiteWithMoreWrites`, `TestACommandHearsADistantCluster`.

**Cost.** Each of those steps takes up to 2 s longer while a process hangs or is cut off. A recovery must be run again if a log dies while its prompt is open.

Index: availability | a second's silence was taken for "no leader", and a forced recovery lost payments
