# An interrupted recovery could be neither finished nor abandoned

**Found by** an independent model testing the operator's tools, on real processes.

**How it showed.** `holdout recover` was killed after it had fenced the gateway. The old voters returned, and elected a leader that took no write. Status said to run the command again, but that refused because a site led. If the chosen site was lost too, `--abandon` refused as well, and each command named the other.

**Cause.** On a gateway's word alone the logs still elect a leader, since the recovery may be abandoned. The command took every leader for a working cluster.

**Fix.** The command goes on if the only leader says itself that a recovery keeps it from writing. Once the operator has agreed, it [suspends](bug-emptied-gateways-take-doomed-writes.md) the logs and witnesses, and asks to be run again. The second run finds no leader, and is an ordinary one.

| option | verdict |
|---|---|
| Give the order beside that leader | Not built. The founder's log may still grow, so the order need not fit it |
| Suspend the voters before making the plan | Not built. Nothing may change before the operator has agreed |
| Make a new plan after the suspension, without asking | Not built. The operator would not have seen what it gives up |

**Cost.** This case takes two runs. If the leader does not step down when it is suspended, the command says to restart it. Suspension needs format 8, and before that the command says which processes to stop.

**Test.** `TestARecoveryCanBeFinishedBesideALeaderThatItsFenceKeepsFromWriting` fails without the fix. It also shows that a leader which refuses for another reason, or has begun to write again, still stops the command.

Index: the operator's commands | a leader that took no write kept an interrupted recovery from being finished
