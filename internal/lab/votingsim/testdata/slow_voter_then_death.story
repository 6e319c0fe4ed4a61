# A follower's round trips exceed the lease. It must not keep its seat, since another site may die.
The cluster is down to three sites and three witnesses.
For every T of 650 ms, 1 s and 1.4 s:
For every one of the followers, called X:
Round trips from X to everyone take T.
60 s pass.
For every one of the voters but X, called Y:
Y dies.
1 s passes.
Writes resume as promised.
