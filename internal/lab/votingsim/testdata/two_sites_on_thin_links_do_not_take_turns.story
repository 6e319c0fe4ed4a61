# The two thin sites have longer logs than the sound one, so each wins the election that the other resigns for.
# A write takes longer to reach the sound site than either keeps the lead.
The cluster is down to 3 sites and three witnesses.
For every one of the voters, called A:
Call the voters but A B.
Each write has 10000 bytes.
Either the links from the sites to the sites carry 0.05 Mbit/s, or the links from the sites to the sites carry 0.052 Mbit/s.
The links from B to the entry points carry 0.4 Mbit/s.
Within 15 s, only A votes.
For 10 s, A still leads.
