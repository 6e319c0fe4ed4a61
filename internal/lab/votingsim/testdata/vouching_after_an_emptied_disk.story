# One disk is emptied, and another voter restarts before the first is voted out.
The cluster is down to three sites and three witnesses.
For every order of the voters, called A, B and C:
A returns on an empty disk. B restarts.
For 5 s, writes are refused.
An operator looks at B. The operator vouches for B.
Within 3 s, writes resume.
The cluster recovers.
