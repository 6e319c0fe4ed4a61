# The flood is four times the default minimum. Whether the links that just carry that minimum
# are the leader's or one follower's, the others look better, and the leader must wait all the same.
For every N of 3 and 5:
The cluster is down to N sites and three witnesses.
Either call one of the followers X, or call the leader X.
The links from X to the sites carry 100 Mbit/s.
We start counting.
The leader takes 2,000 writes of 50000 bytes, 1000 a second.
6 s pass.
The voting set has changed at most 0 times.
The leader has changed at most 0 times.
