# The links give a third less in the middle of a flood. They still carry the usual load many times over.
Either the minimum link rate is 2 Mbit/s, or nothing happens.
For every N of 2, 3 and 5:
The cluster is down to N sites and three witnesses.
The links from the sites to the sites carry 3 Mbit/s.
We start counting.
The leader takes 300 writes of 10000 bytes, 200 a second.
The links from the sites to the sites carry 2 Mbit/s.
The leader takes 300 writes of 10000 bytes, 200 a second.
6 s pass.
The voting set has changed at most 0 times.
The leader has changed at most 0 times.
