# After an interrupted recovery, only the gateways' folders held the fence

**Who found it.** An independent model that followed the commands' own advice after disasters.

**How it showed.** ash voted alone, and was down. `holdout recover` asked for no names, since three witnesses would fence ash. A power cut ended it when chi had the order and the witnesses had not. ash returned, and the gateway started on an empty folder, as a replaced container does. It acknowledged 20 payments. When chi returned they were set aside, and `holdout vouch` said that "nothing is lost".

**Cause.** The verdict on the fence counted on logs and witnesses, but those were told only after the step that decides the recovery. [The design](forced-recovery.md#an-order-that-nobody-knows-of) had fenced just the gateways first, because only a gateway can be taken back out of an era.

| option | verdict |
|---|---|
| Have each host save a gateway's word of a later era | A host need not hear it before the power cut. And a gateway's key could then stop the cluster for good. |
| Put the witnesses into the era first, like the gateways | The fence can rest on logs too, and a log that enters an era may set its data aside. |
| Suspend the logs and witnesses first | Chosen. It changes none of their data, so it can be lifted. |

**Fix.** Before the founder gets its order, every log and witness that answered puts a *suspension* on its disk. It then exchanges no frame with any log or witness. If one cannot do that, no order is given. The suspension ends with the host's era, or once every log has renounced the recovery. A suspended host keeps asking the logs, so it needs no second `--abandon` if it misses the first.

No voting rule changes, since to those a suspension is a cut. It must be one in both directions. A restarted voter rules out a fence by hearing from a host, so a log that only ignored its peers, and went on sending, would weaken the fence.

`holdout vouch` now says, of a founder, that all that the old voters acknowledged later is given up.

**A second fault, found on the way.** While a layout has never changed, the command took the format from the operator's file. With a file that names none, it acted as in format 5, and signed no order at all. It now asks the logs.

**A fault in the first fix.** In commit 4312a136, a host refused a suspension that named an earlier era than its own. An independent model testing that commit lost the founder of one recovery, and recovered again from a site that had missed it. The witnesses were in the lost era, so that failed for good. A host now suspends the era that it is in, and refuses only a recovery that is no later than that. `TestWitnessesOfALostEraAreFencedByTheNextRecovery` shows it.

**Cost.** It needs format 8, since release 1.2.0 would ignore the suspension. A log or a witness that cannot write to its disk must be stopped before a recovery. Each frame costs one more atomic load.

**Tests.** `TestASuspendedLogGivesTheOldVotersNoQuorum`, `TestVotersStaySuspendedUntilARecoveryIsAbandonedOrFinished`, `TestAVoterThatCannotBeFencedStopsTheRecovery` and `TestVouchingForAFounderDoesNotDenyTheLoss`.

Index: the operator's commands | after an interrupted recovery, a gateway on an empty folder acknowledged writes that were then given up
