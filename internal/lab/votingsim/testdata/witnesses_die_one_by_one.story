# The panel follows the witnesses down to the built-in one, and back.
For every N of 1, 2, 3, 4 and 5:
The cluster is down to N sites and three witnesses.
Call the top-ranked voter T.
For every order of the witnesses, called A, B and C:

A dies. For 5 s, writes never pause for more than 1 s. The panel is T, B and C.
B dies. For 5 s, writes never pause for more than 1 s.
The panel is C.
C dies.
# The last site waits for its last witness, which alone can speak for its disk.
If one site votes, then 100 ms pass.
If one site votes, then for 5 s, writes are refused.
If the voters are at least two, then for 5 s, writes never pause for more than 1 s.
If the voters are at least two, then the panel is T.

The witnesses return. Within 3 s, writes resume.
For 10 s, writes never pause for more than 1 s.
The panel is the witnesses.
N sites vote.
