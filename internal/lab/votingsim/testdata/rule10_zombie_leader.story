# The leader is cut off with writes in hand, and has not yet stepped down when its
# successor is gone and that one's only voter returns from before the election.
The election timeout is 1.2 s.
The cluster is down to ash, chi, dal and the witnesses. Chi takes the lead.
Each entry point sends a request every 20 ms. 300 ms pass.
For 3 rolls of the dice:
Appends from chi to dal are held back.
Messages from chi to everyone are lost. Messages from everyone to chi are lost.
Pre-votes from dal to everyone are lost.
The clock of chi falls behind 500 ms.
100 ms pass. The disk of dal is backed up.
Within 2 s, ash leads.
Messages from ash to dal are lost. 50 ms pass.
Ash dies. Dal returns on the backup.
Chi is elected.

Messages from chi and dal to chi and dal get through.
Either nothing happens, or what was held back arrives.
For 4 s, writes are refused.
The cluster recovers.
