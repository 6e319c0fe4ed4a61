# The last site loses power with writes in hand. A marker for any of them would
# be beyond every disk, and nobody could be elected again.
The cluster is down to chi and the witnesses.
For 4 rolls of the dice:
The disk of chi stalls. 500 ms pass.
Chi restarts. The disk of chi recovers.
Writes resume as promised.
