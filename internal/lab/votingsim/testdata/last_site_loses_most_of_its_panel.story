# A stated limit: the last site cannot tell this from being the one cut off.
The cluster is down to one site and three witnesses.
Call the voters S.
For every two of the witnesses, called W:
S is cut off from W.
1 s passes. For 15 s, writes are refused.
S refuses with "service resumes when enough of W return".

For every one of W, called A:
The link from S to A heals. Within 3 s, writes resume.
The cluster recovers.
