# All of one site's links come and go together, the leader's or a follower's.
For every N of 2, 3, 4 and 5:
The cluster is down to N sites and three witnesses.
10 s pass.
Either call the leader X, or call one of the followers X.
For every U of 3 s and 7 s:
We start counting.
The links from X to everyone flap, 3 s down and U up.
For 2 min, writes never pause for more than 3 s.
The voting set has changed at most 4 times.
The leader has changed at most two times.
The cluster recovers.
