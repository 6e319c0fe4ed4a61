The cluster is down to one site and three witnesses.
For every order of the witnesses, called A, B and C:
Round trips from A to everyone take 700 ms.
60 s pass.
B dies.
1 s passes.
Writes resume as promised.
