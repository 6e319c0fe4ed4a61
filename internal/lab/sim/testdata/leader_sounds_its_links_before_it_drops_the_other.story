# The batches fit through the leader's links, and the log does not. Only ballast shows whose
# links are thin. Alone, this leader could never have another site catch up with it.
The cluster is down to two sites and three witnesses.
Call the leader L. Call the followers F.
Each write has 10000 bytes.
The link from L to F carries 0.1 Mbit/s.
Ballast takes 1 s to leave L.
Within 4 s, F leads.
Within 3 s, only F votes.
Within 1 s, writes resume.
