# One link of the leader's is down for 3 s and up for 3 s. That may cost one shrink
# and one growth, and one change of leader, however long it goes on.
For every N of 1, 2, 3, 4 and 5:
The cluster is down to N sites and three witnesses.
10 s pass.
For every one of the living but the leader, called X:
We start counting.
The link from the leader to X flaps, 3 s down and 3 s up.
For 2 min, writes never pause for more than 2.5 s.
The voting set has changed at most two times.
The leader has changed at most one time.
The cluster recovers.
