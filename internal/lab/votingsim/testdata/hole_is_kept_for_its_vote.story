# With no witness, two sites cannot lose the top-ranked one. So the third keeps its seat, hole and all.
# It must not look dispensable in the moment after a death, when the links to the dead site go quiet one by one.
The cluster is down to three sites and no witnesses.
For every one of the voters, called X:
X loses a store.
For 20 s, three sites vote.
For every one of the voters but X, called Y:
Y dies. 2 s pass.
Writes resume as promised.
