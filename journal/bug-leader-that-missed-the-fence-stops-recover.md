# A leader that had missed the fence kept a recovery from being finished

**Found by** an independent model testing [the first fix](bug-interrupted-recovery-cannot-be-finished.md), on real processes.

**How it showed.** `holdout recover` was killed after it had fenced the gateway. The other voters returned, and elected the chosen site itself. Status said to run the command again, and that answered "ash leads, so there is nothing to recover from".

**Cause.** We had assumed that a leader always names the fence in its refusal. But a log heeds a gateway's fence only after a restart, so that one stolen key cannot stop it. The followers had restarted, and confirmed nothing. The leader had not, and said only that it had no quorum.

**Fix.** A leader also counts as fenced if its voting core refuses writes, a gateway is fenced for a later era than the leader's, and no gateway takes writes. Status and the command now compare the eras in one function.
The rest is as before: nobody may know of another leader, all are asked again after the operator has agreed, and that run only suspends the voters.

| option | verdict |
|---|---|
| Have every log heed a gateway's fence | Not built. One gateway's key could then stop the cluster |
| Go on beside any leader that takes no write | Not built. A full disk is no reason for a recovery |
| Go on beside a leader that could write, if the gateways in reach are fenced | Not built. It may be serving a gateway that is out of reach. The command refuses, and now says to abandon the recovery or restart the logs |

**Cost.** None on the payments' path. This case takes two runs, like the first.

**Test.** `TestARecoveryCanBeFinishedBesideALeaderThatMissedTheFence` fails without the fix, and has five cases that must still be refused.

Index: the operator's commands | a leader that had not restarted still kept an interrupted recovery from being finished
