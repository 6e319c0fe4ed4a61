# Planned steps left writes in doubt, or stopped them

**Fixed.**

**Who found it.** An independent model that tested the core on the real programs found the retirement. The same script, changed to readdress the gateway, showed that case. The entries on [room](bug-safe-to-stop-the-only-store-with-room.md) and on [readdressing](bug-readdress-stops-the-indispensable-log.md) had admitted the other two.

| how it showed | the cause | the fix |
|---|---|---|
| After `entry retire`, the writes of all 20 clients hung for 2 s and were reset | The entry point left the layout as soon as its witness had no vote, and the logs hung up on gateways that were still reading commands | `Cluster.IsLeaving` holds for a retiring entry point's gateways too. They stop reading, and the entry point leaves after the same grace as a removed gateway |
| The same after `layout readdress` of a gateway | Peers hung up on the old address at once | They keep a gateway's old connections for that grace, unless it is unreachable |
| A drain or a retirement went ahead after the other disks had filled | Room was checked only when the order was given | The log tells the voting core which sites have room wherever a copy has none, and the core keeps a leaving site that has the only room. The planner keeps a retired one in the layout by the same rule |
| A readdress could stop a needed process just after another had died | The leader counts on a process for up to 1.2 s after its death | The command first asks every process. If one is silent, it waits until the leader must have noticed, and asks the others again |

**What was rejected.** Setting `Leaving` on all of an entry point's gateways makes a layout that earlier releases refuse, so it would have had to wait for format 10. Waiting for 2 s before every change only moves the blind time. With the question, it shrinks to the time between the answers and the order. A death in that time is a fault during the change, like one just after it.

**The tests.** `TestARetiredEntryPointLeavesOnceItsGatewaysHaveHadTime`, `TestOnlyAGatewayThatHasMovedIsGivenTimeToAnswerItsClients`, the story `drain_never_takes_the_only_room`, `TestRoutesSayWhichSitesHaveRoomWhereACopyHasNone`, `TestARetiredSiteStaysWhileItHasTheOnlyRoom` and `TestAChangeThatStopsAProcessWaitsUntilTheLeaderKnowsOfEveryDeath`.

**The cost.** A retirement of an entry point takes 3 s or more, and its gateways stop serving at the order, even if its witness must keep its vote for longer. A readdressed gateway's successor may get no answer for 3 s. A change that stops a process takes 2 s longer while any process is down. No format changes.

Index: the operator's commands | retiring or readdressing a gateway reset its clients' writes, and a drain could take the only room
