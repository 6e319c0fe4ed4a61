# By such a clock every answer is late. That may cost the leader its lease or its seat, and must cost no other site a seat.
For every N of 2, 3, 4 and 5:
The cluster is down to N sites and three witnesses.
For every R of 3, 8, 10, 12, 30 and 1000:
Call the leader L. Call the voters but L F.
The clock of L runs at R times true speed.
For 12 s, F still vote.
The clock of L runs at 1 times true speed.
Within 10 s, writes resume.
