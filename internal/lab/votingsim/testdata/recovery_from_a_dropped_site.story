# The last voters are lost. Two sites that they dropped earlier survive, and the
# witnesses know of later entries than either has. Then the lost ones come back after all.
For every N of three, two, one:
The cluster is down to N sites and three witnesses. 2 s pass.
Call the voters V. Call the dead sites D.
V die at once. D return.
For 5 s, writes are refused.
For every one of D, called X:
An operator forces a recovery from X.
Within 3 s, writes resume. Only X votes.
V return. For 4 s, V do not vote.
V says "its log is set aside".
The cluster recovers.
