# The last two cannot hear each other, and ask the panel for the same term.
The cluster is down to ash, chi and the witnesses. Chi takes the lead.
The clients stop. 300 ms pass.
Heartbeats and pre-votes from the sites to everyone are lost.
Within 2 s, chi steps down. 100 ms pass.
Pre-votes from ash to chi get through. Within 2 s, ash and chi are in one term.

Messages from ash and chi to ash and chi are lost.
For 4 rolls of the dice:
Vote requests from the sites to the witnesses are held back.
Pre-votes from the sites to the witnesses get through.
Within 2 s, ash and chi stand for election.
Vote requests from the sites to the witnesses get through.
Within 3 s, there is a new election. 1 s passes.
The cluster recovers.
