# Sentinel moved clients, and moved them back half a second later

**Fixed.**

**Who found it.** An independent model saw it once, under faults of links. Each move closes a subscribed client's connections.

**The cause.** A gateway was passed over from the first instant without a leader, and preferred again from the first instant with one. The same could happen in a failover, if one gateway noticed it before another.
Sentinel also asked less than status does. It looked at one shard, and not at whether clients' writes were failing.

**The fix.** A gateway remembers its outages. One of under a second moves nobody. After a longer one, a sibling that took writes meanwhile keeps the clients until 10 s after its end. Every shard counts, by the verdict of status.
The one exception is a lack of connections, which Sentinel [judges for each host](bug-sentinel-names-a-full-gateway.md).

A plain threshold on the length of an outage was weighed first. But a failover of about that length would fall above it at one gateway and below it at another, and move clients. So a sibling must have taken writes, without a break, for a second longer.

**The tests.** `TestFaultsOfLinksDoNotMoveClientsToAndFro` and `TestSentinelJudgesAGatewayByWhatItsClientsGetAsStatusDoes`.

**The cost.** Clients leave a gateway that is cut off a second later. A gateway of an older release does not send the two new fields, and is judged as before.

Index: availability | a brief stall of a link moved clients twice
