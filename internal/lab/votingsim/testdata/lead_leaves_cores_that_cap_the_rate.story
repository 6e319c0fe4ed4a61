# The burst takes nine tenths of an executor. A host that takes one to three of its machine's eight cores leaves less than that.
For every N of 2, 3 and 5:
The cluster is down to N sites and three witnesses. 30 s pass.
The hosts of the sites take 3% of their time.
A burst needs 90% of an executor. 5 s pass. We start counting.
Call the leader X.
For every S of 14, 28 and 43:
The hosts of X take S% of their time.
For 60 s, no write of the burst has waited over 2 s.
X has said "writes queue for its cores".
The leader has changed at most 1 times.
