# A link that the leader does not use is no reason to change anything.
For every N of 3, 4 and 5:
The cluster is down to N sites and three witnesses.
10 s pass.
For every two of the followers, called X:
We start counting.
The link from X to X flaps, 3 s down and 3 s up.
For 1 min, writes never pause for more than 1 s.
The voting set has changed at most 0 times.
The leader has changed at most 0 times.
