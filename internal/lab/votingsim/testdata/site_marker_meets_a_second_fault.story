# Whatever strikes between F's first marker and its drop, no write is lost, and all vote again in the end.
For every W of 3, 0:
The cluster is down to 3 sites and W witnesses.
Call the leader X. Call one of the followers Y. Call the followers but Y F.
The disk of F is backed up.
The links from F to the sites carry 1.1 Mbit/s.
The leader takes 1 writes of 4,000,000 bytes, 1 a second.
1 s passes. X is paused.
At every step of the change:
Either F restarts, or F returns on the backup, or Y restarts, or X resumes, or the network heals, or F is cut off from Y.
3 s pass.
Any site that is a quorum by itself is vouched for, if it asks.
The cluster recovers.
