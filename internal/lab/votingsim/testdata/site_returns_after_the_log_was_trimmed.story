Logs keep only 16 entries.
The cluster starts.
For every one of the sites, called X:
X dies. 20 s pass.
X returns.
Within 2 s, X has said "too far behind for the leader's log".
For 3 s, X does not vote.
Within 10 s, X votes again.
Within 1 s, X has every acknowledged write.
