# A payment through a gateway of 1.1.0 is refused after a handover

This bug is open. It breaks D46, the promise that a rolling upgrade gives clients no error.

**How it showed.** In [the check's](promise-check.md) story `upgrade-at-five`, with the seed 520843970, one HOLD among 182,461 requests got `UNAVAILABLE the payer has money in holds that may have expired`.
The cluster was being rolled back. The gateway at nyc had been on 1.1.0 for two seconds when chi handed the lead to dal, which still ran the new release.

**The cause.** A new leader must assume that some hold is overdue until every store has answered it. Meanwhile it defers any payment that a release of held money could change.
A gateway of 1.1.0 sends payments outside any chain, so later commands would overtake a deferred one, and the leader refuses it instead. The command takes no effect, and its id stays unspent.

**The wrong guess.** We had accepted this as a cost of [not answering NOFUNDS for free money](bug-nofunds-for-free-money.md), and the changelog spoke only of overdue holds. But no hold need be overdue: any handover opens the window, and every rolling upgrade has one.

**The options.** The leader could keep such a payment, and all that follows it from that gateway, until the stores have answered. Or `deploy/roll` could upgrade the gateways first and take them back last. Neither has been tried.

**The test.** `TestAPaymentThroughAnOldGatewayWaitsForTheSweep` is expected to fail. It shows the executor's refusal, and not the handover.
