# A handover soon after a failover sent Sentinel clients from gateway to gateway

**Who found it.** An independent model recording real client libraries under faults.

**How it showed.** After a pause of writes of 1.5 s, handovers made sound gateways announce 4 to 12 switches. One library closed its connections for each, with 579 commands under way. No reply was wrong.

**Cause.** For 10 s after an outage a gateway does not keep its clients by right, and is compared with the others by how long it has been writable. One tick without writes set that to zero. A handover of a few milliseconds is seen by some gateways and not by others, so one that missed it took all clients.

**Fix.** The gateway that has the clients counts from its last break of a second or more. Its rival still counts from its last break of any length. Counting both in the first way would move clients in a failover that lasts just over a second at one gateway, and just under at the others.

**Cost.** One field in the gateways' answers to each other.

**Test.** A case of `TestFaultsOfLinksDoNotMoveClientsToAndFro`.

Index: replies | a handover within 10 s of a failover moved Sentinel clients between sound gateways
