# A payment through a gateway of 1.1.0 was refused after a handover

This broke D46, the promise that a rolling upgrade gives clients no error.

**How it showed.** In [the check's](promise-check.md) story `upgrade-at-five`, with the seed 520843970, one HOLD among 182,461 requests got `UNAVAILABLE the payer has money in holds that may have expired`.
The cluster was being rolled back. The gateway at nyc had been on 1.1.0 for two seconds when chi handed the lead to dal, which still ran the new release.

**The cause.** A new leader must assume that some hold is overdue until every store has answered it. Meanwhile it defers any payment that a release of held money could change.
A gateway of 1.1.0 sends payments outside any chain, so later commands would overtake a deferred one, and the leader refuses it instead. The command takes no effect, and its id stays unspent.

**The wrong guess.** We had accepted this as a cost of [not answering NOFUNDS for free money](bug-nofunds-for-free-money.md), and the changelog spoke only of overdue holds. But no hold need be overdue: any handover opens the window, and every rolling upgrade has one.

**The fix.** Until format 7 is active, a new leader keeps a batch with such a payment, and so all that follows it in its stream, until it first knows that no hold is overdue. That keeps the order without a chain.
Having `deploy/roll` upgrade the gateways first was rejected, since an operator may roll in any order.

**The cost.** For a gateway of 1.1.0, a change of leader takes longer by the new leader's first entry and one question to its stores. The wait ends after 1 s, so that a silent store or a long sweep does not stop payments that no hold affects.
After that, a payment that does depend on a hold still gets UNAVAILABLE, but that takes a fault and not only an upgrade.

**The test.** `TestAPaymentThroughAnOldGatewayWaitsForTheSweep`, which is now in the sequencer and has a change of leader.

Index: replies | in a rolling upgrade, a payment through a gateway of 1.1.0 can be refused just after a handover
