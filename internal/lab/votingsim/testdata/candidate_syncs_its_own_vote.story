# A candidate has the votes of two others, but cannot sync its own. It loses power,
# and is asked for its vote in that same term.
The cluster starts. Chi takes the lead.
The clients stop. 300 ms pass.
For 4 rolls of the dice:
Pre-votes from the sites but ash to everyone are lost.
Messages from ash to chi and sea are lost.
Chi restarts. The disk of ash stalls.
Up to 3 s pass, until ash is elected.
Dal and sjc die. Ash restarts. The disk of ash recovers.
Messages flow again. Pre-votes from ash and chi to everyone are lost.
4 s pass.
The cluster recovers.
