# A store is down, so the site has only part of the data. It should not lead; it
# keeps its vote for as long as a restart takes, and then loses it.
For every N of 3, 4 and 5:
The cluster is down to N sites and three witnesses.
Either call the leader X, or call one of the followers X.
X loses a store.
For 8 s, X still votes.
X does not lead.
For 12 s, writes never pause for more than 1 s.
X is voted out.
One of the voters has said "dropped X: a hole in its copy for".
For 20 s, X does not vote.

The stores of X recover. Within 10 s, X votes again.
