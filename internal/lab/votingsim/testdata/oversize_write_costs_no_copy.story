# One write takes 8 s to cross the links, which is longer than the lag bound.
For every N of 2, 3 and 5:
The cluster is down to N sites and three witnesses.
Call one of the followers X.
Either the links from the sites to the sites carry 2 Mbit/s, or the links from X to the sites carry 2 Mbit/s.
1 s passes. We start counting.
The leader takes 1 writes of 2,000,000 bytes, 1 a second.
12 s pass.
The voting set has changed at most 0 times.
The leader has changed at most 0 times.
Within 1 s, writes resume.
