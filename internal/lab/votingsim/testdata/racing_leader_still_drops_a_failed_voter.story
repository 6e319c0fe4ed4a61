# A leader whose clock races is slow to blame others. It must not be so slow that a voter which has really failed keeps its seat.
For every N of 3 and 5:
The cluster is down to N sites and three witnesses.
For every R of 3, 10 and 1000:
Call the leader L. Call one of the followers X.
The clock of L runs at R times true speed.
Either X dies, or the disk of X stalls.
Within 10 s, X is voted out.
The clock of L runs at 1 times true speed.
Within 10 s, writes resume.
