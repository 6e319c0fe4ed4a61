# The leader is cut off, and its clock loses 500 ms, so it still thinks it leads
# when its successor serves. Then old replies reach it, or new ones of a later term.
The election timeout is 1.2 s.
The cluster is down to ash, chi, dal and the witnesses. Chi takes the lead.
For 3 rolls of the dice:
Heartbeat replies from the sites to chi are held back. 100 ms pass.
Messages from chi to everyone are lost. Messages from everyone to chi are lost.
The clock of chi falls behind 500 ms.
Within 2 s, one of ash and dal leads.
Heartbeat replies from the sites to chi get through.
Either what was held back arrives, or heartbeats from chi to the sites get through.
Within 1 s, chi steps down.
Writes resume as promised.
