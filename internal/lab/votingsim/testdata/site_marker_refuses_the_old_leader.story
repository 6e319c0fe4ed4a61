# F has helped Y to go on alone, with markers only. X is a majority of the old voting set with F, and its log is longer than F's.
The cluster is down to 3 sites and three witnesses.
Call the leader X. Call one of the followers Y. Call the followers but Y F.
The links from F to the sites carry 0.3 Mbit/s.
The leader takes 1 writes of 4,000,000 bytes, 1 a second.
1 s passes. X is isolated.
Within 9 s, only Y votes. Within 1 s, writes resume.
Y dies. The network heals.
Either nothing happens, or F restarts.
2 s pass.
If F is suspect, then an operator looks at F.
If F is suspect, then the operator vouches for F.
For 8 s, writes are refused.
The cluster recovers.
