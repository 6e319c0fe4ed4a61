# The backlog is more than Raft sends at once, and Raft has been told that F has it all.
The cluster is down to 3 sites and three witnesses.
Call the leader X. Call one of the followers Y. Call the followers but Y F.
The links from F to the sites carry 0.3 Mbit/s.
The leader takes 6 writes of 4,000,000 bytes, 10 a second.
X dies.
Within 9 s, only Y votes.
We start counting. The network heals.
Within 30 s, F votes again.
Y has not said "stopped leading".
