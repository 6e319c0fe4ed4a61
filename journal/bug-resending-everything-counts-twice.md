# The runbook for resending counted a payment twice

**Found by** an independent model testing the books, on real processes.

**How it showed.** After a restore, a MULTI with a TRANSFER, an INCRBY and an APPEND was sent again by the runbook. The money moved once, but the counter and the list had the order twice.

**Cause.** The last step said to send everything once more. That is safe only for commands with ids.

**Fix.** The runbook has one pass, and repeats only what got UNAVAILABLE, which took no effect. That suffices now that [a MULTI with a refused part is undone whole](bug-resending-spends-the-ids-of-dependent-payments.md) during the pause. It also says how to tell whether a write near the restored moment has survived.

**Test.** `TestTheRunbookForResendingRestoresTheBooks` follows the steps on real processes, and fails if the page has other steps than those that it follows.

**Cost.** Clients must release the holds that had expired, where a later payment needs their money.

Index: availability | the runbook's last step ran an INCRBY twice
