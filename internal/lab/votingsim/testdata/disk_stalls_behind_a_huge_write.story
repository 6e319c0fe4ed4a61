# The write takes about as long to cross as a leader waits for its disk. A successor that had it would wait as long again.
For every N of 2, 3 and 5:
The cluster is down to N sites and three witnesses.
Call the leader X.
Either the links from the sites to the sites carry 2.03 Mbit/s, or the links from the sites to the sites carry 2.05 Mbit/s.
The leader takes 1 writes of 1,500,000 bytes, 1 a second.
The disk of X stalls.
Within 7 s, writes resume.
