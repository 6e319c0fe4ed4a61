# Had the stopping site kept its seat, it would be back as a suspect, and the only link to the dead one.
The cluster is down to three sites and three witnesses. 8 s pass.
For every order of the voters, called A, B and C:
A is asked to stop. Within 1 s, A has stopped. 100 ms pass.
B dies. A returns.
Writes resume as promised.
