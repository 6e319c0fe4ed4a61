# A refund right behind its payment wrote into a disputed partition

**Found by** an independent model testing the core, on real processes.

**How it showed.** During a dispute, clients pipelined payments with their refunds. The site with the right copy was down for longer than the log reaches. When it returned, the disputed partition had changed, so it could neither vote nor be trusted.

**Cause.** The total of a payment's refunds is a record of its own, in any partition. The leader checks a whole batch before it runs any of it, and found that record only through the payment's, which did not exist yet.

**Fix.** A refund, or a script, always counts as touching that total.
We looked for the same mistake in the other keys that are found through a record. A hold's accounts are named by the HOLD itself, which is then refused. A LOOKUP of a payment of its own batch writes nothing, and reads only what that batch has made.

**Cost.** During a dispute, a script is refused for one more record of each name that it declares. Nothing changes without a dispute.

**Test.** `TestARefundTouchesItsTotalBeforeItsPaymentIsMade` fails without the fix.

Index: the operator's commands | a refund in the same batch as its payment changed a disputed partition
