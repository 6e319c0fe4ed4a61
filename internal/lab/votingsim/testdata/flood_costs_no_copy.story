# The links carry the usual load many times over, and a flood is more than any of them carries.
# It is slowed to what the thinnest carries, so that no voter falls behind.
The minimum link rate is 0.7 Mbit/s.
For every N of 2, 3, 4 and 5:
The cluster is down to N sites and three witnesses.
Call one of the followers X.
The links from the sites to the sites carry 1 Mbit/s.
The links from X to the sites carry 0.7 Mbit/s.
We start counting.
The leader takes 2,000 writes of 1000 bytes, 500 a second.
The voting set has changed at most 0 times.
Within 1 s, writes resume.
