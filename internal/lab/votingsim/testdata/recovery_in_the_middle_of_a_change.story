# The logs hold a change that some have applied and some have not. The recovery overrules it in all of them.
The cluster is down to four sites and three witnesses. Call the voters V.
Call one of the followers X. X dies.
For every one of V but X, called Y:
At every step of the change:
The living die at once. 1 s passes. Everyone returns.
An operator forces a recovery from Y.
Within 3 s, writes resume.
Within 10 s, five sites vote.
