# The panel elects ash, and then loses its disks. Chi, which was cut off and has not
# yet stepped down, is the first to ask the new ones for their promise.
The election timeout is 1.2 s.
The cluster is down to ash, chi and the witnesses. Chi takes the lead.
For 3 rolls of the dice:
Messages from chi to everyone are lost. Messages from everyone to chi are lost.
The clock of chi falls behind 500 ms.
Within 2 s, ash leads.
The witnesses return on an empty disk.
Messages from ash to the witnesses are lost.
Messages from chi and the witnesses to chi and the witnesses get through.
For 2 s, chi does not lead.
