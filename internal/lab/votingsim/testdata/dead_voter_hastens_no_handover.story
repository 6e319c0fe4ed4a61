# The leader's link to Y carries the log with little to spare, which is a reason to move the lead, but not in haste.
# The death of X does not make it one: no leader can keep X, and a handover would only put off its drop.
For every N of 4 and 5:
The cluster is down to N sites and three witnesses.
Each entry point sends a request every 20 ms. Each write has 10000 bytes. 2 s pass.
Call the leader L. Call one of the followers X. Call one of the followers but X Y.
We start counting.
The link from L to Y carries 7 Mbit/s. X dies.
Within 3 s, X is voted out.
The leader has changed at most 0 times.
