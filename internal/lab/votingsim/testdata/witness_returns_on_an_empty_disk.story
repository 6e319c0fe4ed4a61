For every N of 1, 2, 4 and 5:
The cluster is down to N sites and three witnesses.
For every one of the witnesses, called W:
W returns on an empty disk.
For 3 s, writes never pause for more than 1 s.
If the voters are at least two, then one of the voters has said "unseated W: back with another disk".
If one site votes, then one of the voters has said "seated the new disk of W".
Within 10 s, W has a seat for its new disk.
The panel is the witnesses.
