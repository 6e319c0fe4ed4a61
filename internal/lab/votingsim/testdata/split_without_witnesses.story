# With no outside witness this is dynamic linear voting: of two equal halves, the
# one with the top-ranked site goes on.
For every N of 2 and 4:
The cluster is down to N sites and no witnesses.
Call the top-ranked voter T.
For every half of the voters, called L:
Call the voters but L R.

L are cut off from R.
For 10 s, writes never pause for more than 3.5 s.
T still votes.
If L vote, then only L vote.
If R vote, then only R vote.
Call the voters V. V are fewer than N.
The cluster recovers.
