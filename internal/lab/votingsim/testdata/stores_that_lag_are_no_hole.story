# Stores that have stopped applying the log cost their site what a hole does. But every partition is served, so the events name the lag.
For every N of 3, 4 and 5:
The cluster is down to N sites and three witnesses.
Either call the leader X, or call one of the followers X.
The stores of X stall.
For 8 s, X still votes.
X does not lead.
For 12 s, writes never pause for more than 1 s.
X is voted out.
One of the voters has said "dropped X: stores that lag for". X has not said "a hole".
For 20 s, X does not vote.

The stores of X recover. Within 10 s, X votes again.
