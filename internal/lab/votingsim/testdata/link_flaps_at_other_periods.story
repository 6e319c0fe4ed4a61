# Faster flaps go unnoticed or look like one long cut. Slower ones are damped:
# with a fixed probation, 3 s down and 7 s up cost 24 changes in two minutes.
For every N of 2, 3, 4 and 5:
The cluster is down to N sites and three witnesses.
10 s pass.
For every D of 300 ms, 1 s, 2 s, 3 s and 7 s:
For every U of 300 ms, 1 s, 3 s, 7 s and 12 s:
Call one of the followers X.
We start counting.
The link from the leader to X flaps, D down and U up.
For 2 min, writes never pause for more than 2.5 s.
The voting set has changed at most 6 times.
The leader has changed at most 3 times.
