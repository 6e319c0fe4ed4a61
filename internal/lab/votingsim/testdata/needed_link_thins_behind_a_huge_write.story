# The write needs 29 s to reach F, which is needed once Y is lost.
The cluster is down to 3 sites and three witnesses.
Call the leader X. Call one of the followers Y. Call the followers but Y F.
The links from X to F carry 1.1 Mbit/s.
The leader takes 1 writes of 4,000,000 bytes, 1 a second.
Either 0.1 s pass, or 2 s pass, or 4 s pass, or 6 s pass, or 8 s pass, or 8.8 s pass, or 9.8 s pass.
Y dies. 1 s passes.
Within 9 s, writes resume.
Y restarts. 20 s pass.
Within 1 s, writes resume.
