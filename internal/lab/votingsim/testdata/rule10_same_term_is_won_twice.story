# Ash is elected, and before anybody hears from it, it returns from before it stood.
# Its voters would gladly repeat their votes, and the term would have two histories.
The cluster starts. Chi takes the lead.
The clients stop. 300 ms pass. The disk of ash is backed up.
Pre-votes from the sites but ash to everyone are lost.
Heartbeats and appends from ash to everyone are lost.
Chi restarts.
Within 3 s, ash is elected. 100 ms pass.
Ash returns on the backup.
Within 5 s, ash is elected.
The cluster recovers.
