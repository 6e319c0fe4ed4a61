# `holdout recover` took a site that denied the login for a dead one

**Who found it.** An independent model testing users and certificates.

**How it showed.** chi was without power while the admin's secret was reset. The last site was then destroyed, and chi and dal were started. chi had 200 transfers more than dal, and answered every request with 401. The command listed it among those that "do not answer", and went on from dal.

**Cause.** Any error at the survey's first question counted as death. [An earlier fix](bug-recover-overlooks-survivors.md) had covered only a process that answers that question and then hangs.

**Fix.** The default is turned round. `adminrpc.ErrSilent` marks a request that nothing answered, and only that counts as down. Every other error stops the recovery. That covers more than the 401:

| answer | was taken for |
|---|---|
| an expired certificate, or one of another authority | a dead process |
| 429, too many requests | a dead process, or an empty store |
| a log's error in reading its own entries | an empty log |

`--abandon` also refuses beside a process that denies the login, since that one may know that the recovery began. And the plan now lists each log and store that says that it has nothing, with its reason.

**A fix that would have been wrong.** To refuse on every denial would bar a recovery for good if the address of a destroyed machine has gone to somebody else's TLS server. A certificate that cannot be checked does not say whose it is. So `--destroyed` dismisses an answer that proves no identity. It never dismisses a process that has proved its own.

**Cost.** An operator must mend or stop such a process first.

**What stays.** A process that is paused or cut off, or that has not yet opened its admin address, is silent. The plan lists it as not counted.

**Tests.** `TestAProcessThatAnswersAtAllIsNotTakenForDead`, `TestOnlyTheOperatorCanDismissAStrangerAtAnAddress` and `TestARecoveryIsNotAbandonedBesideAProcessThatDeniesTheLogin`.

Index: the operator's commands | `recover` took a site that denied the login for a dead one, and gave up its writes
