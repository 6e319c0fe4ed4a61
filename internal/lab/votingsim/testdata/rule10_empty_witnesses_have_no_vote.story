# Ash is dropped and chi dies. The witnesses return with no markers to refuse ash by.
The cluster is down to ash, chi and the witnesses. Chi takes the lead.
Messages from chi to ash are lost.
Within 3 s, only chi votes. Within 1 s, writes resume.
Chi dies. The witnesses return on an empty disk.
For 5 s, writes are refused.
