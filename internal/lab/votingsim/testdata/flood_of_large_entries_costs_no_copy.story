# No rate is stated. The others release X's whole first window at once, which is more than its link carries in a second.
For every N of 3 and 5:
The cluster is down to N sites and three witnesses.
Call one of the followers X.
The links from X to the sites carry 1.05 Mbit/s.
We start counting.
The leader takes 2,000 writes of 60,000 bytes, 200 a second.
6 s pass.
The voting set has changed at most 0 times.
