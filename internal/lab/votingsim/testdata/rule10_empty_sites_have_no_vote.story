# Dal misses some writes, and the two that had them return with empty disks. All
# three answer, but those disks never voted or acknowledged anything.
The cluster is down to ash, chi, dal and the witnesses. Chi takes the lead.
Messages from chi to dal are lost. Probes from ash to dal are lost.
300 ms pass. Within 1 s, writes go on.
Ash and chi return on an empty disk. Messages flow again.
For 5 s, writes are refused.
