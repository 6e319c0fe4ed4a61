# A thin link between two sites looks the same from either end. The leader takes the
# blame only if the entry points' batches are slow to reach it as well.
The cluster is down to two sites and three witnesses.
Call the leader L. Call the followers F.
Each write has 10000 bytes.
The link from L to F carries 0.1 Mbit/s.
The links from L to the entry points carry 0.1 Mbit/s.
Within 4 s, F leads.
Within 3 s, only F votes.
Within 1 s, writes resume.
