# One client's huge writes delay the others

**Partly open.**

**How it showed.** [The neighbour drill](neighbour-latency.md#what-is-left) missed its aim for the p99 beside 2 of 65 attacks, once by 188 ms. That aim is a figure of speed, and no promise.
But the documents also say that no client can make the others wait for its work, and a write of 3 MiB stops the log for 70 to 95 ms. No answer is wrong, and no deadline is missed.

**The cause.** A write is one entry. Huge ones were spaced out only beside other clients of the same gateway, since a gateway knew no others. The miss of 188 ms has not been traced.

**The fix** *(format 6)*. Each gateway tells its leader which hosts have lately sent small commands: none, one, or several. The leader passes on the union of the other gateways'.
A host's huge writes are spaced out if any other host is among them. So a bulk load on an idle cluster keeps its speed.

**Tests.** `TestAloneAtItsGatewayAHostsHugeWritesAreSpacedOut`, `TestTheLeaderIsToldWhichHostsCall`, `TestAGatewayIsToldOfTheCallersAtTheOthers`. The drill has not been run with it.

**The cost.** Up to three bytes in a Hello and its answer. While any other host uses the cluster, a host can send one MULTI of 10,000 transfers in 4.5 s through each gateway. Clients with one address count as one host, even if that is the loopback of different machines.

**An attempt that failed.** Nine bytes in the Hellos to every log made lasting seed 2590133 fail: on its link of 1 KB/s, "can lose" was then [too high](bug-can-lose-too-high.md). That has since been fixed.

**A second attempt that failed.** 3 MiB need 50 ms on a link of 500 Mbit/s, which is over half of the wait, so faster code cannot remove it. Commit 0767159c made the entries smaller instead, by halving the largest write.
That refuses commands that the manual allows, such as an MSET of three values of 1 MiB, and five of the engine's tests failed. A client cannot split such a write and keep it atomic. And by the same arithmetic, the others would still wait 34 ms or more. We took it out without running the drill.

**Still open.** The wait is rarer, and no shorter. Only cutting a write into several entries would remove it. Its values would have to be staged as records in every store, backup and scrub, which has not been tried.
`TestAHugeWriteEntersTheLogInPieces` is expected to fail.

**Why that takes a new feature.** No entry is released before an earlier one, and an entry's bytes set out only once it has its place in the log. So whatever follows it waits for its size divided by the link's rate.
Within that design there are three levers. The size is promised, as the second attempt found. Compression does nothing for values that are random or encrypted. And a longer pause between such writes would run a client's next one into its deadline.
The values must therefore travel before the write is ordered, as staged records or in a new exchange between the logs. We made no further attempt.

## The attempt to break it

An independent review read the change. Neither a gateway nor a leader writes the new field before its own layout has format 6, and without it both messages are as before. The pause is at most half of the deadline, so one client's next huge write is delayed and not refused; several that one host sends at once can run out of time. It ran no variation.

Index: commands and scripts | one client's huge writes delay the others; partly open
