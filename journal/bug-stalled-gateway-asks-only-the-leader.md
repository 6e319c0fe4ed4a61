# A gateway that has just stalled can run a removed user's write, if only followers have the new file of users

**Who found it.** An independent model testing the gateway's fixes.

**How it showed.** Only the followers got the file during a stall of 1.6 s. The removed user's INCR ran in 5 of 10 tries.

**Cause.** After a stall, the gateway's `recheckUsers` asks only the leader.

**Still open.** No fix was attempted, for lack of time. It could ask every log. But with one site out of reach, each stall would then cost a further second, and the effect of that on failovers has not been measured.

**Test.** `TestAStalledGatewayAsksTheFollowersForTheirUsers` is expected to fail.
