# An idle cluster refused a part of one batch on a pooled connection

**Who found it.** An independent model testing the gateway's fixes. For scans, [one of those](bug-scans-cost-a-round-trip.md), 3a298963, caused it.

**How it showed.** A connection made single payments for some seconds. It then sent 70 SETs and 70 SCANs within 25 ms, and waited. After 3.5 s, 16 were refused. A batch of WATCH groups lost 301 of its 2,000 commands.

**Cause.** A connection counts as keeping its pace once it has three times its usual depth, if those commands took over 10 ms to come. That guess was made for overload, where it must be quick and a mistake costs little. The rules that shed scans and restart deadlines used it on an idle cluster too.

**Fix.** For those two rules, a backlog that came wholly within half a second is one batch. A client that keeps its pace has sent more before either rule acts. The classes under overload are unchanged, since half a second's delay there would let a flood fill the queues.

**Cost.** A client that sends for under half a second and then falls silent is slowed instead of refused.

**Test.** `TestOneBatchOnAUsedConnectionIsSlowedAndNotRefused` fails without the fix.

Index: availability | an idle cluster refused a part of one batch on a pooled connection
