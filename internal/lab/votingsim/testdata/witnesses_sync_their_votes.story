# The witnesses are asked for a vote that they cannot sync, and all lose power.
# Suspicion allows for one host that forgets, so it would not save us here.
The cluster is down to ash, chi and the witnesses. Chi takes the lead.
The clients stop. 300 ms pass.
Heartbeats and pre-votes from the sites to everyone are lost.
Within 2 s, chi steps down. 100 ms pass.
Pre-votes from ash to chi get through. Within 2 s, ash and chi are in one term.

Messages from ash and chi to ash and chi are lost.
For 12 rolls of the dice:
The disks of the witnesses stall.
Pre-votes from ash to the witnesses get through.
Within 2 s, ash stands for election. 200 ms pass.
Ash dies. The witnesses restart. The disks of the witnesses recover.
Pre-votes from chi to the witnesses get through.
Within 4 s, chi is elected.
The cluster recovers.
