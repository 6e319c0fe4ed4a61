# Answers come too late to give the leader a lease, yet its heartbeats keep
# everybody's promises alive. It has to notice, and make way.
For every N of 2, 3, 4 and 5:
The cluster is down to N sites and three witnesses.
For every T of 620 ms, 900 ms, 1.15 s and 2 s:
Call the leader L.
Round trips from L to everyone take T.
Within 4 s, one of the sites but L leads.
For 20 s, writes never pause for more than 2 s.
