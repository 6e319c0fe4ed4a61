# The leader still has its quorum of sites, but is of no use to some entry points.
For every N of 2, 3, 4 and 5:
The cluster is down to N sites and three witnesses.
10 s pass.
Call the leader L.
For every W among nyc, lax and the entry points:
We start counting.
Either L is cut off from W, or W can no longer reach L.
Within 3 s, one of the sites but L leads.
Within 1 s, writes resume.
For 1 min, L is not elected.
The leader has changed at most two times.
N sites vote.
