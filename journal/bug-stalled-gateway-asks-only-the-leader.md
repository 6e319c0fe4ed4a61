# A gateway that had stalled ran a removed user's write, if only followers had the new file of users

**This now holds only in format 8.** From format 9, [the leader turns a removed user away](leader-turns-away-a-removed-user.md).

**Who found it.** An independent model testing the gateway's fixes.

**How it showed.** Only the followers got the file during a stall of 1.6 s. The removed user's INCR ran in 5 of 10 tries.

**Cause.** After a stall, the gateway's `recheckUsers` asked only the leader.

**Fix.** It asks every log that it had heard in the 3 s before the stall, side by side, and sends nothing until all have answered or a second has passed. It also asks if it had no leader when the stall began.
A log that was silent for longer has lost its connections, and names its file when it calls again. Asking those too was rejected, since a dead site would then add a second to every stall.

On real processes, with the file at one follower, the INCR ran in 2 of 8 tries before the fix, and in none of 8 after it. [Shorter stalls](bug-removed-user-is-admitted.md) remain open.

**Cost.** With TLS and from format 8, a stall of over a second is longer by a short connection to the furthest log, instead of to the leader. On one machine, both took 15 to 90 ms.
If a follower freezes or is cut off around the stall, that one stall is a second longer. We measured 1.01 s for the first, and 16 to 33 ms for the next three. A failover without a stall of the gateway costs the same as before.

**Tests.** `TestAStalledGatewayAsksTheFollowersForTheirUsers` fails without the fix. `TestAStalledGatewayWaitsForNoLogThatItHadLostBefore` bounds the cost.

Index: availability | a gateway that had stalled ran a removed user's write, if only followers had the new file of users
