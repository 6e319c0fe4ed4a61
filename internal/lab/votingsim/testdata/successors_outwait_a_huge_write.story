# The write takes just longer to cross than a leader waits, and each successor sends it from its start.
The cluster is down to 5 sites and three witnesses.
Call the leader X.
The links from the sites to the sites carry 2.03 Mbit/s.
The leader takes 1 writes of 1,500,000 bytes, 1 a second.
The disk of X stalls.
9 s pass.
Within 30 s, writes resume.
