# The batches fit through the leader's links, and the log does not. Its links to the entry points
# show whose are thin. Alone, this leader could never have another site catch up with it.
The cluster is down to two sites and three witnesses.
Call the leader L. Call the followers F.
Each write has 10000 bytes.
The link from L to F carries 0.1 Mbit/s.
The links from L to the entry points carry 0.4 Mbit/s.
Within 4 s, F leads.
Within 3 s, only F votes.
Within 1 s, writes resume.
