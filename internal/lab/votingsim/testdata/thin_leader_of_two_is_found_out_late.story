# The link to its only follower is thin first, and its links to the entry points a moment later.
# The follower is then long behind, but must not be dropped while it may turn out to be the better leader.
The cluster is down to two sites and three witnesses.
Call the leader L. Call the followers F.
For every T of 300 ms, 500 ms and 700 ms:
Each write has 10000 bytes.
The link from L to F carries 0.02 Mbit/s. T passes.
The links from L to the entry points carry 0.4 Mbit/s.
Within 4 s, F leads.
Within 5 s, writes resume.
