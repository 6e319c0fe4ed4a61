# Two sites are asked for a vote that they cannot sync, and both lose power.
# Suspicion allows for one host that forgets, so it would not save us here.
The cluster starts. Chi takes the lead.
The clients stop. 300 ms pass.
For 12 rolls of the dice:
Pre-votes from the sites but ash to everyone are lost.
Messages from ash to chi and sea are lost. Heartbeats and appends from ash to everyone are lost.
Chi restarts.
Vote requests from ash to dal and sjc are held back.
Within 3 s, ash stands for election.
The disks of dal and sjc stall. Vote requests from ash to dal and sjc get through.
300 ms pass.
Ash dies. Dal and sjc restart. The disks of dal and sjc recover.
Pre-votes from sea to everyone get through.
Within 5 s, sea is elected.
The cluster recovers.
