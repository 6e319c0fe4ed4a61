# One failure, at the worst moment, and the host stays dead. Promise 5 holds
# throughout a growth, as long as there were two sites before it.
For every N of 2, 3 and 4:
The cluster is down to N sites and three witnesses.
Call one of the dead X.
X returns.
At every step of the change:
For every one of the living but den and lax, called P:
P dies.
Within 4 s, writes resume.
Within 5 s, the cluster settles.
