# A store is down at every site, and a link between two followers is cut. There is no whole copy
# to keep, so one of the two must go all the same. Or the leader's death would leave two that cannot elect.
The cluster is down to three sites and three witnesses.
Call the leader L.
The voters lose a store.
3 s pass.
For every two of the followers, called Y:
Y is cut off from Y.
Within 15 s, 2 sites vote.
The stores of the sites recover. L dies.
Writes resume as promised.
