# While sjc is being dropped, the leader keeps only sjc and the panel. That is a
# quorum of the outgoing half alone, so writes are refused.
The cluster is down to ash, chi, dal, sjc and the witnesses. Chi takes the lead.
Appends from chi to sjc are lost.
Within 6 s, a change is half done.
Ash and dal die at once.
For 3 s, writes are refused.
Nobody leads.
The cluster recovers.
