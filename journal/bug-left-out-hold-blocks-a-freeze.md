# A HOLD that was left out held back a freeze

**Outdated:** [RESEND](resend.md) has replaced the waitlist and its runbook. The code and most tests that are named below are gone.

**Who found it.** An independent model suspected, by reading, that a postponed payment which the runbook says to leave out stays in the leader's queues.

**How it showed.** It was true of a HOLD. The runbook said to send the other parts of its MULTI without it. A later freeze then got "it must not overtake" until expiry was resumed. Other payments leave the queues once their id is released, but a RELEASE waits behind its own HOLD.

**Cause.** The leader cannot tell a command that was left out from one whose client is slow. It must be told, and the runbook gave no way to do that for a HOLD.

**Fix.** Any command that decides the id ends the wait. The runbook now spends it on an ALTER of a spare account, which moves no money. That needed no change to the engine.

Two changes to it were weighed, and not built. If a RELEASE could pass its HOLD, a resent HOLD, draw and RELEASE would lose the draw. If a place in a queue lapsed after a time, a freeze could overtake the payment of a client that is merely down.

**Test.** `TestWhatTheRunbookLeavesOutHoldsBackNoFreeze` follows the runbook for each kind of command.

## The opposite fault, found beside it

A CAPTURE that came before its HOLD was queued under the id that they share, with no claim on any account. If the HOLD was then postponed too, the leader took it to be queued already. So a freeze overtook it, and the acknowledged HOLD would have ended as BLOCKED.

A CAPTURE is no longer queued, which costs nothing. `TestAnEarlyCaptureDoesNotCostItsHoldItsTurn` fails without that.

Index: old disks | the runbook had no way to give up a waiting HOLD, and an early CAPTURE cost a HOLD its turn
