# Most of a copy is better than none: a hole never leaves fewer than two voters.
The cluster is down to two sites and three witnesses.
For every order of the voters, called X and Y:
X loses a store.
For 30 s, two sites vote.
Y leads.
