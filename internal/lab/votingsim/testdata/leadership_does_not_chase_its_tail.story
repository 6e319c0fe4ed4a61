# Every site misses one entry point, so none is better than another.
The cluster is down to ash, chi, dal and the witnesses.
10 s pass.
We start counting.
Ash is cut off from nyc. Chi is cut off from den. Dal is cut off from lax.
For 2 min, writes never pause for more than 2 s.
The leader has changed at most two times.
The voting set has changed at most 0 times.
