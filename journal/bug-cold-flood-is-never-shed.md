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

**Fix.** No rule can tell those two apart, but the gateway had already judged them. A backlog that grew to three times its first second's lost the restart of its deadlines, and yet was not shed, which is where the UNKNOWNs came from.
Such a connection is now paced once it is 4.5 s behind, which is nearly half of the default deadline, and for as long as its commands are then refused. A backlog that has grown so far would soon meet its deadline, so little is refused that would have been served.
A new connection that fills its socket within its first second does not count as outgrowing it. Its depth grows whenever the gateway makes room, as it does in an outage.

Our first version shed on the growth alone, after about 4 s. Two tests caught it. A modest host's backlog also grows behind another's burst on a thin link, and 183 of its payments were refused. And a storm was shed before its retries could be recognised.

**Cost.** A slow producer that falls 4.5 s behind on eight or more new pipelines is now refused in part, as it was on used connections, and as the manual said. It used to be refused at 10 s.

**What remains.** A flood that fills its sockets within about 3 s sends exactly what a bulk load sends. It is slowed, and keeps its deadlines' restart. It is shed only once its clients repeat payments or close connections.

**Tests.** `TestAPipelineThatOverloadsFromItsStartIsShed`, and `TestAFloodOnNewConnectionsIsShedBeforeItMeetsItsDeadline`, in which no command waits 7.5 s, and none over 1 s once the flood is shed.
`TestAPipelineIsABulkLoadUntilItDoesWhatABulkLoadCannot` had called this very flood a bulk load. Its bulk loads now keep a fixed window, or fill their sockets.

Index: availability | pipelines that overloaded a gateway from their first second were never shed
