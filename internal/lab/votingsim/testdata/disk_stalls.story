# The site answers every heartbeat, and syncs nothing.
For every N of 2, 3, 4 and 5:
The cluster is down to N sites and three witnesses.
For every one of the voters, called X:
The disk of X stalls.
For 10 s, writes never pause for more than 4 s.
X is voted out.
One of the voters has said "dropped X: ... behind".

The disk of X recovers. Within 10 s, X votes again.
