# X gives way after 10 s, when a third of the write has crossed. Its links are needed again once its successor is lost.
The cluster is down to 3 sites and three witnesses.
Call the leader X.
The links from X to the sites carry 1.1 Mbit/s. 1 s passes.
The leader takes 1 writes of 4,000,000 bytes, 1 a second.
14 s pass.
The leader dies. 1 s passes.
Within 9 s, writes resume.
