# Dal misses some writes, and ash forgets them. The leader vouches for ash, but dies
# before it has sent them again.
The cluster is down to ash, chi, dal and the witnesses. Chi takes the lead.
Appends from chi to dal are lost. Probes from chi and ash to the sites are lost.
100 ms pass. The disk of ash is backed up.
Within 1 s, writes go on.
Appends from chi to ash are lost. Ash returns on the backup.
1 s passes.
Chi dies. Messages flow again.
For 5 s, writes are refused.
Ash is still suspect.
The cluster recovers.
