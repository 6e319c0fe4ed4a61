# While only the link between the last two is thin, either end may be at fault. A leader that dropped
# the other at once could never hand over, since nobody could catch up with it over its thin links.
The cluster is down to two sites and three witnesses.
Call the leader L. Call the followers F.
Each write has 10000 bytes. 2 s pass. We start counting.
For every T of 1 s, 1.5 s, 2 s, 2.5 s and 3 s:
For every one of the witnesses, called W:
The link from L to F carries 0.02 Mbit/s. T passes.
The link from L to W carries 0.02 Mbit/s. 500 ms pass.
The links from L to the entry points carry 0.02 Mbit/s.
Within 3 s, F leads.
L has not said "proposing: dropped".
Within 3 s, only F votes.
Within 1 s, writes resume.
