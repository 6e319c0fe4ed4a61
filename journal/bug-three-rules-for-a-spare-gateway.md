# Sentinel, safe-to-stop and the leader disagreed on which gateways count

**Found by** a model that read each caller of `InService`, and Sentinel, which was none. Only unit tests have shown these.

**How it showed.**

- `safe-to-stop` counted on a gateway that was leaving the layout, or whose entry point was retiring. So it approved stopping the only one that stayed.
- Sentinel named a gateway whose clock had stopped, which `safe-to-stop` does not count. Such a gateway never misses its leader, so it claimed to take writes even when cut off. It also kept its siblings' first answers for ever.

**Cause.** Each had its own rule.

**Fix.** `InService.SpareGateways` says which gateways clients could go to, for all three. One function tells both status and the siblings that a gateway's clock has stopped, and the siblings' answers age by the timers.
Sentinel still asks each sibling for its health, and not the leader, since it must work without one. For Sentinel, the retirement of its own entry point rules out no gateway, since they all go at once and its clients know no others.

**Tests.** `TestAGatewayThatIsLeavingIsNoSpare` and `TestAGatewayWhoseClockHasStoppedClaimsNoClients`.

**Cost.** Sentinel moves clients off a gateway whose clock has stopped, although it may serve them until the next change of leader.

Index: availability | Sentinel, `safe-to-stop` and the leader disagreed on which gateways count
