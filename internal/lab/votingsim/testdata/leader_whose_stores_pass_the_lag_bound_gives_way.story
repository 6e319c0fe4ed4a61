# Stores that advance are still no copy once they are past the lag bound.
For every N of 2, 3 and 5:
The cluster is down to N sites and three witnesses.
Call the leader L. Call the followers F.
The stores of L trail by 1 s. 2 s pass.
The stores of L trail by 2 s. 3 s pass.
The stores of L trail by 3 s. 4 s pass.
The stores of L trail by 4 s. 5 s pass.
L leads.
The stores of L trail by 4.8 s. 6 s pass.
The stores of L trail by 5.5 s.
Within 7 s, one of F leads.
