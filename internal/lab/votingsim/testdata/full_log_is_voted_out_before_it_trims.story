# A store is down, and the log has no room to keep what it needs. At every size the
# site loses its vote first, and gets it back only once its disks are whole again.
Logs keep only 16 entries.
For every N of 2, 3, 4 and 5:
The cluster is down to N sites and three witnesses.
Either call the leader X, or call one of the followers X.
The log of X has no room to grow. X loses a store.
Within 8 s, X is voted out.
One of the voters has said "dropped X: its log has no more room".
For 20 s, writes never pause for more than 1 s.
X does not vote.

The stores of X recover.
For 20 s, every voter can make itself whole.
X votes again.
