# Chi proposes to drop ash, but only nyc records that. Den and lax elect ash. Then
# den returns from before the election, while chi still thinks that it leads.
The election timeout is 1.2 s.
The cluster is down to ash, chi and the witnesses. Chi takes the lead.
The clients stop. 300 ms pass.
For 3 rolls of the dice:
Messages from chi to ash are lost. Messages from ash to chi and nyc are lost.
Within 3 s, a change is proposed.
Messages from chi to den and lax are lost. The clock of chi falls behind 500 ms.
100 ms pass. The disk of den is backed up.
Within 2 s, ash is elected. Up to 200 ms pass, until a change is half done.
Ash dies. Den returns on the backup.
Messages from chi to den get through.
2 s pass.
The cluster recovers.
