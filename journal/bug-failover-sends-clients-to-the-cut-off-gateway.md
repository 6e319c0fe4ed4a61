# A failover sent clients to the gateway that was cut off

**Found by** an independent model testing clients and access, on real processes.

**How it showed.** Clients had left a gateway that was cut off from the sites. At a change of leader, Sentinel sent them back to it, and then away again.

**Cause.** A sibling was preferred only while it had taken writes for a second. Without a leader none had, so the host's first choice won, however long it had been cut off. [Forgiving brief outages](bug-sentinel-moves-clients-and-back.md) helped only the first choice.

**Fix.** Each gateway also tells how long ago it last had a whole second of writes. One that takes no writes loses to a sibling for which that was at least a second later. Both times grow alike during a failover, so the choice stands, and every gateway computes the same one. The time since the last write would not do: after a long outage, the first gateway to find the leader would draw every client for a moment.

**Test.** Three more cases of `TestFaultsOfLinksDoNotMoveClientsToAndFro`.

**Cost.** One more field between siblings. A gateway of an older release does not send it, and is judged as before.

Index: availability | during a change of leader, Sentinel named a gateway that had long been cut off
