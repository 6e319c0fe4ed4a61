# These links have just carried the whole log, so their readings are not those of connections that speed up.
# At two sites, only the links to the entry points can show that the fault is the leader's.
For every N of 2, 3 and 5:
The cluster is down to N sites and three witnesses.
Each entry point sends a request every 20 ms. Each write has 10000 bytes. 3 s pass.
Call the leader L. Call the followers F. We start counting.
The links from L to the sites carry 2 Mbit/s.
If F are fewer than 2, then the links from L to the entry points carry 2 Mbit/s.
Within 1800 ms, one of F leads.
L has not said "proposing: dropped".
Within 1 s, writes resume.
