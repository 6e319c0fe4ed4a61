# A site is lost, and at each step of dropping it one more host crashes, or all do.
For every N of 2, 3, 4 and 5:
The cluster is down to N sites and three witnesses.
Call one of the followers X.
X dies.
At every step of the change:
For each of the living, and for all together, called P:
P lose power. 100 ms pass. P return.

# A restart so soon is a second failure, so the survivors may have to wait for X.
Up to 4 s pass, until writes resume.
X returns.
Within 5 s, writes resume.
Within 5 s, the cluster settles.
