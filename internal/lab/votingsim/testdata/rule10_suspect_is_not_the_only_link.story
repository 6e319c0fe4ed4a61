# Dal misses a second of writes, which only chi and ash have. Chi dies, and ash
# returns from before them. Ash and dal are a majority, but must wait for chi.
Either the election timeout is 1.2 s, or nothing happens.
The cluster is down to ash, chi, dal and the witnesses. Chi takes the lead.
Messages from chi to dal are lost. Probes from ash to dal are lost. 100 ms pass.
The disk of ash is backed up.
Within 1 s, writes go on.
Chi dies. Ash returns on the backup. Messages flow again.
For every X of ash and dal:
Pre-votes from X to everyone are lost.
For 5 s, writes are refused.
The cluster recovers.
