# Refunds of a payroll delayed the payments behind them without bound

**Found by** an independent model checking a record of clients' requests.

**How it showed.** One connection sent 200 payments and 200 refunds a second to an idle cluster. One refund in ten was of a POST with 1,000 legs. Its plain payments were answered after 20 to 30 s.

**Cause.** A refund pays for reading a large original, and is deferred until it has, with all that follows it on the connection. The leader tells each of those followers what it will need, so that one resending cures them all. But that passed over every money command. So each such refund cost a round trip of its own, and twenty came in a second.

**Fix.** `foreseeLength` also gives the cost of a refund's original, with or without AT, and in a MULTI too. The gateway is unchanged. Having it remember the need by the original's id would have helped only with repeated refunds of one original.

**Test.** `TestARefundBehindADeferredCommandLearnsWhatItsOriginalCosts`. On two busy cores, the tester's load then had a slowest payment of 1.0 s, in one run.

**Cost.** The leader decodes one more record for a refund that stands behind a deferred command, and for no other.

Index: availability | each refund of a large original cost its connection a round trip
