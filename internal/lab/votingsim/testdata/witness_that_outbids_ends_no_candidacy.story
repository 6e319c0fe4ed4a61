# The liar still has its seat when the leader dies, and the other two witnesses are enough.
The cluster is down to 2 sites and three witnesses. 6 s pass.
Either nyc claims ever later terms, or den claims ever later terms, or lax claims ever later terms.
The leader dies.
Within 4 s, writes resume.
