# Two survivors have the write, and no other can be elected. It takes longer to reach a third than a leader waits.
Either nothing happens, or the active format is 9.
The cluster is down to 5 sites and three witnesses.
Call the leader X. Call one of the followers Y. Call the followers but Y F. Call one of F Z.
The links from Y and Z to the sites carry 1.5 Mbit/s.
The leader takes 1 writes of 1,500,000 bytes, 1 a second.
1 s passes. X dies. 1 s passes.
Within 30 s, writes resume.
