# Pipelines that overload a gateway from their first second are never shed

**Who found it.** An independent model testing the clients' commands.

**How it showed.** 32 new connections sent at a fixed rate into throttled links. All their commands waited 9 to 10 s, and hundreds of writes got UNKNOWN. After 4 s of light use, the same flood was shed within 0.5 s.

**Cause.** A connection counts as paced only once it has outgrown its usual depth, and that is known only after 2 s without a backlog. Until then it counts as a bulk load.

**What failed.** Both attempts made a connection paced if it outran its first second's depth, and its backlog then doubled again after its oldest command had waited a quarter of the deadline.

| commit | the wait that counted | result on the demo, one run each |
|---|---|---|
| "gateway: try to shed a cold flood once its late backlog doubles" | without the time for which the connection was held back | Seven kinds of patient load, four of them with windows that open slowly, had no refusal. But the flood was not shed either |
| "gateway: try to shed a cold flood by its whole wait in the socket" | all of it | The flood was shed after 8.4 s, with no UNKNOWN. But a patient load had 17,890 of its 32,000 writes refused, and none without the change |

That load had 16 connections, each fed 130 commands a second for 15 s, as `redis-cli --pipe` is by a slow producer. Until its sockets are full, it sends just what the flood sends.

**Still open.** Any rule that sheds the one in that time refuses the other, so the gateway goes on treating both as bulk loads.

**Test.** `TestAPipelineThatOverloadsFromItsStartIsShed` is expected to fail.

Index: availability | pipelines that overload a gateway from their first second are never shed
