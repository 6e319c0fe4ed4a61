# Two of four die together. The two that stay are all of the incoming half, so the
# tie, and the need for the panel, show only in the outgoing one.
The cluster is down to ash, chi, dal, sjc and the witnesses.
For every two of the voters, called X:
X die at once.
Writes resume as promised.
Two sites vote.
