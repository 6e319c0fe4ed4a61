# A disk with no byte left can stall. No election could be written down, so the leader stays for the reads.
Logs keep only 16 entries.
The cluster is down to three sites and three witnesses.
The stores of the voters stall.
15 s pass.
Call the leader X.
The disks of the voters stall.
The logs of the followers have no room to grow.
1 s passes.
The logs of X have no room to grow.
For 20 s, X still leads.

The disks of the voters recover. The stores of the voters recover.
Within 10 s, writes resume.
