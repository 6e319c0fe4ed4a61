# The same links stay as they are, so they have failed.
For every N of 3 and 5:
The cluster is down to N sites and three witnesses.
Each entry point sends a request every 100 ms. Each write has 50000 bytes. 2 s pass.
Call the leader L. Call the followers F. We start counting.
The links from L to everyone carry 1.8 Mbit/s.
Within 6 s, one of F leads.
L has not said "proposing: dropped".
Within 2 s, writes resume.
