# An audit failed at a full gateway

**Who found it.** An independent model testing the clients.

**How it showed.** The first gateway of the cluster file had no room for a connection. `holdout audit` and `holdout export` failed at once, although the second gateway was idle.

**Cause.** They took every error for final, except UNAVAILABLE and UNKNOWN.

**Fix.** `ERR max number of clients reached` also makes them try the next gateway.

**Test.** `TestAFullGatewayIsPassedOver`.

**Cost.** If all gateways are full, the command fails only after a minute.

Index: availability | an audit failed at a full gateway, beside an empty one
