# The lead moves again and again to save a few milliseconds

**Found by** a model that ran [the peak on separate machines](slow-parts-at-the-peak.md).

**How it showed.** With no fault, the lead moved six times in nine minutes to save 5 to 14 ms, and four more times because hosts took cores. Each move pauses writes. The aim is one move for speed in ten minutes.

**Cause.** A move counts as worthwhile from a gain of 3 ms and a twentieth of the wait. Nothing weighs the pause against how long the gain is likely to last, and on shared hosts it does not last.

**Fix.** Such moves are rationed to one in ten minutes. The site that gave up the lead says so in its probes for that long *(format 10)*. So does one that gave it up because writes queued for it, or the lead would return as soon as the backlog had gone. A gain of 50 ms or more is a fault's, and is neither counted nor held up.

| option | why not |
|---|---|
| A higher least gain | The best place is often only 5 to 25 ms better, and a cluster would never find it |
| The gain must have lasted for minutes | The same for minutes after each start or failover, and a spell can always last a little longer |
| Whoever is handed the lead keeps it for ten minutes | That needs no new field, but every rolling restart would leave the lead in a poor place |

**Cost.** After one move, the lead can stay up to 50 ms from the best for ten minutes. The ration is forgotten if that site restarts.

**Tests.** `TestTheLeadDoesNotFollowSmallChangesOfLatency` failed before. The story `cold_site_waits_for_the_lead` had two such moves 75 s apart, and now keeps its site cold for 11 minutes instead of one.

Index: availability | the lead followed changes of 5 to 14 ms that did not last
