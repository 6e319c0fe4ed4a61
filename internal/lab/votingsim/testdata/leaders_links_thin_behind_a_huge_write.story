# The write needs 29 s to reach anybody, over links that have just failed. No voter can be dropped
# for that, so the leader must give way to one that lacks the write, before the next failure comes 15 s later.
For every N of 2, 3, 4 and 5:
The cluster is down to N sites and three witnesses.
Call the leader X.
Either the links from X to the sites carry 1.1 Mbit/s, or the links from the sites to the sites carry 1.1 Mbit/s.
1 s passes.
The leader takes 1 writes of 4,000,000 bytes, 1 a second.
Within 14 s, writes resume.
