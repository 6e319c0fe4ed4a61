# No voter can stand in for the others, so none may trim, and writes are refused.
Logs keep only 16 entries.
Either the cluster is down to one site and three witnesses, or the cluster is down to two sites and three witnesses.
Call the leader X.
The logs of the voters have no room to grow. The stores of the voters stall.
15 s pass.
For 20 s, writes are refused.
Every voter can make itself whole.

The stores of the voters recover.
Within 5 s, writes resume.
