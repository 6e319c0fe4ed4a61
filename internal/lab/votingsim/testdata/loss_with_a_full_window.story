# A flood goes at the pace of the slowest voter. One that fails with its window full is not waited for as if it were only slow.
Either the minimum link rate is 2 Mbit/s, or nothing happens.
For every N of 2, 3 and 5:
The cluster is down to N sites and three witnesses.
Either call one of the followers X, or call the leader X.
Either the links from the sites to the sites carry 2 Mbit/s, or the links from X to the sites carry 2 Mbit/s.
Either the leader takes 20 writes of 30000 bytes, 200 a second, or the leader takes 1 writes of 625,000 bytes, 1 a second, or the leader takes 1 writes of 1,500,000 bytes, 1 a second.
Either X dies, or X is paused, or the disk of X stalls.
9 s pass.
Within 1 s, writes resume.
