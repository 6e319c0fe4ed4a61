# One link between two sites is cut. 20 s later one site dies. Two sites and all three witnesses live.
The cluster is down to three sites and three witnesses.
For every two of the voters, called X:
X is cut off from X.
20 s pass.
The leader dies.
Writes resume as promised.
