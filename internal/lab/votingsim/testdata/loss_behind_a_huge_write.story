# The write needs 16 s to reach X, whose links have just failed. Promise 5 does not wait that long.
The cluster is down to 5 sites and three witnesses.
Call one of the followers X.
The links from X to the sites carry 2 Mbit/s. 1 s passes.
The leader takes 1 writes of 4,000,000 bytes, 1 a second.
Call the followers but X F.
Either call one of F Y, or call the leader Y.
Y dies. 1 s passes.
Within 9 s, writes resume.
