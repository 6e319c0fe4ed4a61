# Sentinel moved a crowded host every minute

**Found by** an independent model testing clients and access, on real processes.

**How it showed.** A host's idle pool held its whole share of a gateway's connections. Each minute Sentinel sent its subscribers to that gateway, which refused them, and then back.

**Cause.** [An earlier fix](bug-sentinel-names-a-full-gateway.md) avoids a gateway for a minute after it last refused the host. A host that is sent elsewhere is no longer refused, so the minute always ran out.

**Fix.** Whenever a gateway is asked for its health, it checks whether each such host would fit now, by the rule that admits connections. The minute begins only once it would.

**Test.** `TestAGatewayTellsItsSiblingsForWhomItLacksRoom` now lets a minute pass while the host keeps its connections.

**Cost.** One map lookup for each crowded host and probe.

Index: availability | Sentinel forgot after a minute that a host still had no room at a gateway
