# All but two sites have links that need 107 s for the write, and one of those two is lost. No witness need be left.
For every N of 3, 4 and 5:
For every W of 3, 0:
Either the election timeout is 200 ms, or the election timeout is 5 s.
The cluster is down to N sites and W witnesses.
Call the leader X.
For every one of the followers, called Y:
Call the followers but Y F.
The links from F to the sites carry 0.3 Mbit/s.
The leader takes 1 writes of 4,000,000 bytes, 1 a second.
1 s passes.
Either X dies, or Y dies.
1 s passes. Within 9 s, writes resume.
