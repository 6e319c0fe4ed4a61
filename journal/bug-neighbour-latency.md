# One client's huge writes delay the others

**Open.**

**How it showed.** [The neighbour drill](neighbour-latency.md#what-is-left) missed its aim for the p99 beside 2 of 65 attacks, once by 188 ms. That aim is a figure of speed, and no promise.
But the documents also say that no client can make the others wait for its work, and a write of 3 MiB stops the log for 70 to 95 ms. No answer is wrong, and no deadline is missed.

**The cause.** A write is one entry. Huge ones are spaced out only beside other clients of the same gateway, since a gateway knows no others. The miss of 188 ms has not been traced.

**Why it is not fixed.** Spacing them out always would hold a bulk load on an idle cluster to one MULTI of 10,000 transfers in 4.5 s. To know when that is needed, gateways would have to hear of each other's clients from the leader.
And that makes the wait rarer, not shorter: only cutting a write into several entries would remove it. Neither has been tried.

**Test.** `TestAloneAtItsGatewayAHostsHugeWritesAreSpacedOut`, which is expected to fail.

## The attempt to break it

There is no fix to break.
