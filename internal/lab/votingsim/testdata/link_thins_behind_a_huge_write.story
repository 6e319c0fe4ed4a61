# The write needs 29 s to reach X, whose links have just failed. That is one failure, and
# the next comes 15 s later. Of three sites, X would then be needed. So it must have lost its seat before.
For every N of 3, 4 and 5:
The cluster is down to N sites and three witnesses.
Call one of the followers X.
The links from X to the sites carry 1.1 Mbit/s. 1 s passes.
The leader takes 1 writes of 4,000,000 bytes, 1 a second.
Call the followers but X F.
Either call one of F Y, or call the leader Y.
14 s pass.
Y dies. 1 s passes.
Within 9 s, writes resume.
