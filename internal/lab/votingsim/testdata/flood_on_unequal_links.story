# Only one site's links have a limit, and it is far above the usual load. The others could carry a flood
# without it, but that is no reason to give up a copy. The flood is slowed instead.
Either the minimum link rate is 2 Mbit/s, or nothing happens.
For every N of 3 and 5:
The cluster is down to N sites and three witnesses.
Call one of the followers X.
The links from X to the sites carry 2 Mbit/s.
We start counting.
The leader takes 300 writes of 10000 bytes, 200 a second.
6 s pass.
The voting set has changed at most 0 times.
The leader has changed at most 0 times.
