# A short absence is enough to fall off a short log. A snapshot would cut the voter's
# stores off from its log, so it waits until the site has lost its vote.
Logs keep only 4 entries.
For every N of 3, 4 and 5:
The cluster is down to N sites and three witnesses.
Call one of the followers X.
X dies. 1 s passes. X returns.
For 20 s, every voter can make itself whole.
X has said "too far behind for the leader's log".
X votes again.
