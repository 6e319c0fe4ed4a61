# Two followers cannot hear each other, and with no witness it would not help to drop one. So only
# the leader can be elected while it is a suspect. It loses power with entries unsynced. Had it
# sent them, its log would be the shortest, and the others would refuse it their votes.
The cluster is down to ash, chi and dal. Ash takes the lead.
Either chi is cut off from dal, or round trips from chi to dal take 700 ms.
Each entry point sends a request every 20 ms. 20 s pass. Ash leads. Three sites vote.
For 4 rolls of the dice:
The disk of ash stalls. 100 ms pass.
Ash restarts. The disk of ash recovers.
Writes resume as promised.
