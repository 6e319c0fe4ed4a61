# The dashboard's search passed the viewer's secret on to a gateway

**Who found it.** The model that fixed [the same fault in the commands](bug-audit-sends-the-admins-secret.md), by reading.

**How it showed.** A stand-in with a gateway's key heard the secret that a browser had given to another process.

**Cause.** The search had been left to log in as an application does, so that it would work with gateways of the last release.

**Fix.** It sends a proof for the one connection, as the commands do. The second way to log in is gone from `ledgerclient`.

**Cost.** During an upgrade with keys, the search on an upgraded process works only once the gateways are upgraded too.

**Test.** `TestTheSearchSendsNoSecretToTheGateway`.

Index: availability | the dashboard's search passed the viewer's secret on to a gateway
