# After a power cut nobody knows how far the log was released. The new leader is
# elected and answered, but must not serve until its first entry gets through.
The cluster is down to ash, chi, dal and the witnesses.
Appends from the sites to the sites are lost.
The living restart.
Within 4 s, there is a new election.
For 1 s, nobody leads.
Messages flow again.
Writes resume as promised.
