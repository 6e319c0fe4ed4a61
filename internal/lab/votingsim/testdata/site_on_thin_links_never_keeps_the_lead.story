# Two of three sites have thin links, and so every link between sites is thin. Their links to the
# entry points show which they are. If one of them kept the lead, it would drop the sound site in the end.
The cluster is down to 3 sites and three witnesses.
For every one of the voters, called A:
Call the voters but A B.
Each write has 10000 bytes.
The links from the sites to the sites carry 0.1 Mbit/s.
The links from B to the entry points carry 0.4 Mbit/s.
Within 15 s, only A votes.
For 30 s, A still leads.
