# A script with a fallback cannot be sent again unchanged

**Now a limit of the fault model.** The proof below stands. [RESEND](resend.md) sends the commands that the script ran, and no hold is kept open for a script any more.

**The loss is fixed, and the wait is open.** The leader cannot know the right answer, so it waits, and keeps the script's holds open meanwhile.

**Found by** an independent model testing [the fix for resending](bug-resending-spends-the-ids-of-dependent-payments.md), on real processes. That fix, 1ef4b83f, caused it.

**How it showed.** A script took a tip from a bonus account or, if that was refused, from a wallet, and then captured a hold. The bonus account was frozen. After a restore, the script got UNAVAILABLE for as long as expiry was paused. `resume-expiry` then released the hold, and the shop got 0 of its 52. A MULTI with a refused part waits in the same way.

**Cause.** The fix assumed that every part of an acknowledged write had succeeded. So it takes each refusal for a sign that an earlier write is missing, and undoes the whole command.

**Why no rule in the leader is safe.** Take two histories after one backup, in which the bonus account is frozen.

| history | what was lost | the right answer when the script comes back first |
|---|---|---|
| 1 | the script, which took the tip from the wallet | run it |
| 2 | another client's ALTER that thawed the account, and then the script, which took the tip from the bonus account | wait for the ALTER |

The leader has the same state and gets the same bytes in both, since the record of the first outcome is among what was lost. Any rule that runs the script in history 1 also runs it in history 2. There it refuses an acknowledged payment for good, debits a wallet that never paid, and gives the same reply as the first time, so nobody notices. Waiting in history 1 changes nothing, and the client sees why.

**Rejected without building.**

- Letting a refusal stand if the script catches it, or if another part of the MULTI succeeds, is wrong in history 2. So is undoing 1ef4b83f.
- Letting it stand after some tries or some time is wrong whenever the other client is slower than that.
- Letting BLOCKED stand if the payer has not changed since the restore is right while clients merge their lists as the runbook says. But it is silently wrong in history 2, and does nothing for an empty bonus account.

**The fix of the loss.** At first only the runbook changed, and told the client to extend the holds with ADJUST. We had assumed that the leader could keep them open only in its memory, which a failover loses.
But it has the hold's record at hand when it postpones the command. `reprieveHolds` writes a deadline 25 hours away into that record, and again once less than 24 are left. That needs no new format. The script, sent unchanged after `resume-expiry`, now pays the shop its 52.
The error also names the refused id. A client that releases it can send the script unchanged during the pause.

**Cost.** A hold that any postponed command has named ends up to 25 hours late, unless it is captured or released, or [that command is answered](bug-reprieve-outlives-its-command.md).

**What a fix would take.** [Storing the waiting commands](bug-resent-payment-is-overtaken.md) does not help, since both histories would store the same. The client would have to name the refusals that it expects, which needs a new option for EVAL and MULTI. A write that is sent unchanged would still wait.

**Tests.** `TestAWriteWithARefusedPartCanBeSentAgainUnchanged` is expected to fail. `TestAPartThatHadSucceededIsNotRefusedWhenSentAgain` needs the opposite reply to the same command in the same state. `TestTheRunbookRestoresAWriteWithARefusedPart` follows both ways of the runbook. `TestAScriptWithAFallbackLosesNothingWhenSentAgain` and `TestOnlyTheHoldsOfAPostponedCommandOutlastThePauseAndNotForEver` fail without the fix.

Index: availability | a script that caught a refusal lost its hold after a restore; that it waits is open
