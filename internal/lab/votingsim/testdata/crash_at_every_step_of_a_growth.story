# A site is taken back, and at each step of that one host crashes, or all do.
For every N of 1, 2, 3 and 4:
The cluster is down to N sites and three witnesses.
Call one of the dead X.
X returns.
At every step of the change:
For each of the living, and for all together, called P:
P lose power. 100 ms pass. P return.

Within 4 s, writes resume.
Within 20 s, X votes again.
