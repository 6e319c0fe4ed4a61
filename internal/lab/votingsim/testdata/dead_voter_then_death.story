# The control for slow_voter_then_death.
The cluster is down to three sites and three witnesses.
For every one of the followers, called X:
X dies.
60 s pass.
For every one of the voters but X, called Y:
Y dies.
1 s passes.
Within 9 s, writes resume.
