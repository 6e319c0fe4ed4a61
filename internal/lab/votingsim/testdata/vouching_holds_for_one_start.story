# The operator's word was about a start that has ended. The next is on an old disk.
Either the election timeout is 1.2 s, or nothing happens.
The cluster is down to ash, chi, dal and the witnesses. Chi takes the lead.
Messages from chi to dal are lost. Probes from ash to dal are lost. 100 ms pass.
The disk of ash is backed up.
Within 1 s, writes go on.
Chi dies. Ash restarts. An operator looks at ash.
Ash returns on the backup. Messages flow again.
The operator vouches for ash.
For 5 s, writes are refused.
The cluster recovers.
