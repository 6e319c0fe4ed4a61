# X lacks the leader's bound after a third of a second, long before it can be dropped. But it is no longer waited for.
The minimum link rate is 2 Mbit/s.
For every N of 3 and 5:
The cluster is down to N sites and three witnesses.
Call one of the followers X.
Each entry point sends a request every 10 ms. Each write has 10000 bytes. 2 s pass.
Either the disk of X stalls, or the links from X to the sites carry 1 Mbit/s.
For 6 s, writes never pause for more than 1 s.
X is voted out.
