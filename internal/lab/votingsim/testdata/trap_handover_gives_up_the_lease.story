# A handover frees the voters from their promises. The old leader hears nothing
# after it, so it must have given up its lease by then.
The cluster is down to ash, chi, dal and the witnesses. Chi takes the lead.
The clients stop. 300 ms pass.
Chi is asked to hand over to ash.
Messages from everyone to chi are lost.
Within 500 ms, ash leads.
