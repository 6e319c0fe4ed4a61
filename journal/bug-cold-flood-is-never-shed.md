# Pipelines that overload a gateway from their first second were never shed

**Who found it.** An independent model testing the clients' commands.

**How it showed.** 32 new connections sent at a fixed rate into throttled links. All their commands waited 9 to 10 s, and hundreds of writes got UNKNOWN. After 4 s of light use, the same flood was shed within 0.5 s.

**Cause.** A connection counts as paced only once it has outgrown its usual depth, and that is known only after 2 s without a backlog. Until then it counts as a bulk load.

**What failed.** Both attempts made a connection paced if it outran its first second's depth, and its backlog then doubled again after its oldest command had waited a quarter of the deadline.

| commit | the wait that counted | result on the demo, one run each |
|---|---|---|
| "gateway: try to shed a cold flood once its late backlog doubles" | without the time for which the connection was held back | Seven kinds of patient load, four of them with windows that open slowly, had no refusal. But the flood was not shed either |
| "gateway: try to shed a cold flood by its whole wait in the socket" | all of it | The flood was shed after 8.4 s, with no UNKNOWN. But a patient load had 17,890 of its 32,000 writes refused, and none without the change |

That load had 16 connections, each fed 130 commands a second for 15 s, as `redis-cli --pipe` is by a slow producer. Until its sockets are full, it sends just what the flood sends.

**Fix.** No rule can tell those two apart, so the question is only which to serve. We had chosen the load, and that was wrong: after an outage every connection is new, and the manual already said that a load with a fixed rate on eight connections can be refused.
The gateway had half made the other choice, too. A backlog that grew to three times its first second's lost the restart of its deadlines, but was not shed, which is where the UNKNOWNs came from. That one sign now does both, so a connection's past no longer decides its class.
A new connection that fills its socket within its first second does not show the sign. Its depth grows whenever the gateway makes room, as it does in an outage.

**Cost.** A slow producer that feeds eight or more new pipelines faster than the cluster answers is now refused in part after about 4 s, as it was on used connections. So is a window that takes over 3 s to fill.

**What remains.** A flood that fills its sockets within about 3 s sends exactly what a bulk load sends. It is slowed, and keeps its deadlines' restart. It is shed only once its clients repeat payments or close connections.

**Tests.** `TestAPipelineThatOverloadsFromItsStartIsShed`, and `TestAFloodOnNewConnectionsIsShedBeforeItMeetsItsDeadline`, in which commands waited over 4 s without the fix, and now wait under 1 s.
`TestAPipelineIsABulkLoadUntilItDoesWhatABulkLoadCannot` had called this very flood a bulk load. Its bulk loads now keep a fixed window, or fill their sockets.

Index: availability | pipelines that overloaded a gateway from their first second were never shed
