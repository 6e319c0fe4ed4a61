# Under overload, the stores that serve the leader fall behind the others. Its successor's would do the same.
For every N of 2, 3 and 5:
The cluster is down to N sites and three witnesses.
Call the leader L. Call the followers F. We start counting.
The stores of L trail by 1 s. 2 s pass.
The stores of L trail by 2 s.
For 15 s, writes never pause for more than 500 ms.
The leader has changed at most 0 times.

# It is another matter if they stop.
The stores of L stall.
Within 2200 ms, one of F leads.
