# Connections that have carried little may take seconds to speed up, and read as thinner than the log meanwhile.
# Here the load has just begun.
For every N of 2, 3 and 5:
The cluster is down to N sites and three witnesses.
Each entry point sends a request every 100 ms. 2 s pass.
Call the leader L. We start counting.
Each write has 50000 bytes.
The links from L to everyone carry 1.2 Mbit/s. 2 s pass.
The links from L to everyone carry 1.8 Mbit/s. 2 s pass.
The links from L to everyone carry 2.7 Mbit/s. 2 s pass.
The links from L to everyone carry 4 Mbit/s. 2 s pass.
The links from L to everyone carry 200 Mbit/s. 8 s pass.
The voting set has changed at most 0 times.
The leader has changed at most 0 times.
