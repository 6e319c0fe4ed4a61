# X gives way when a fifth of the write has crossed. Its links are needed again once its successor is lost.
Either nothing happens, or the active format is 9.
The cluster is down to 3 sites and three witnesses.
Call the leader X.
Either the links from X to the sites carry 1.1 Mbit/s, or the links from the sites to the sites carry 1.1 Mbit/s.
1 s passes.
The leader takes 1 writes of 4,000,000 bytes, 1 a second.
Either 7 s pass, or 8 s pass, or 10 s pass, or 14 s pass.
The leader dies. 1 s passes.
Within 9 s, writes resume.
