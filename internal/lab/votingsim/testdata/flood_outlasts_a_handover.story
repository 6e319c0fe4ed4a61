# No rate is stated. X needs over a second for what the old leader had sent, and takes nothing of the new term meanwhile.
The cluster is down to 3 sites and three witnesses.
Call the leader L. Call one of the followers X. Call the followers but X Y.
The links from X to the sites carry 1.5 Mbit/s.
We start counting.
The leader takes 600 writes of 10,000 bytes, 200 a second.
L is asked to hand over to Y. Within 1 s, Y leads.
The leader takes 1,000 writes of 10,000 bytes, 200 a second.
6 s pass.
The voting set has changed at most 0 times.
