# Of the last two, one is cut off and dropped. The other dies. The first never
# restarted, so only the markers can tell that it is stale, and an old heartbeat
# that turns up late does not set them back.
The cluster is down to ash, chi and the witnesses. Chi takes the lead.
Heartbeats from chi to the witnesses are held back. 200 ms pass.
Heartbeats from chi to the witnesses get through.
Messages from chi to ash are lost.
Within 3 s, only chi votes. Within 1 s, writes resume.
Chi dies. 100 ms pass.
Either nothing happens, or what was held back arrives.
For 5 s, writes are refused.
Ash refuses with "ash is behind what nyc, den, lax has seen".
The cluster recovers.
