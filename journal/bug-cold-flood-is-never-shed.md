# Pipelines that overload a gateway from their first second are never shed

**Who found it.** An independent model testing the clients' commands.

**How it showed.** 32 new connections sent at a fixed rate into throttled links. All their commands waited 9 to 10 s, and hundreds of writes got UNKNOWN. After 4 s of light use, the same flood was shed within 0.5 s.

**Cause.** A connection counts as paced only once it has outgrown its usual depth, and that is known only after 2 s without a backlog. Until then it counts as a bulk load.

**Still open.** No fix was attempted, for lack of time. `Outruns` already notices such a client after about 3 s, and could make it paced. But a bulk load whose window opens slowly outruns too, and must never be refused. So that needs the overload runs, with such a load among them.

**Test.** `TestAPipelineThatOverloadsFromItsStartIsShed` is expected to fail.
