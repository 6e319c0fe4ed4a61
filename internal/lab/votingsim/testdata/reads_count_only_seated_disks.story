# The panel elects ash. Then its witnesses come back empty, and know of no later term
# than that of the old leader, whose clock has stopped.
The cluster is down to ash, chi and the witnesses. Chi takes the lead.
Each entry point sends a request every 20 ms. 300 ms pass.
Messages from chi to everyone are lost. Messages from everyone to chi are lost.
The clock of chi stops.
Within 4 s, ash leads. Within 1 s, writes resume.
Ash dies. 100 ms pass. The witnesses return on an empty disk.
An operator looks at the witnesses. The operator vouches for the witnesses.
2 s pass.
